//go:build !linux

package logstore

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCachedPages has an effect only on Linux.
func dropCachedPages(vfs.File) {}
