//go:build !linux

package logstore

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCachedRange has an effect only on Linux.
func dropCachedRange(vfs.File, int64, int64) {}
