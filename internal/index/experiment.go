package index

import "github.com/cockroachdb/pebble/v2"

var tuneForExperiment = func(*pebble.Options) {}
