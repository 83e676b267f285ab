//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCachedRange has an effect only on Linux.
func DropCachedRange(vfs.File, int64, int64) {}
