// Package disktest injects disk faults into stores that run on real files, without privileges.
package disktest

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/durable"
)

// FailReads returns a file system in which the reads that isFailing accepts return cause.
// The offset of a sequential read is 0.
func FailReads(files vfs.FS, cause error, isFailing func(path string, offset int64) bool) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && isFailing(operation.Path, operation.Offset) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: cause}
		}
		return nil
	}))
}

// FileLosses are the ways in which another process can take the content of a file that is in use.
var FileLosses = map[string]func(path string, olderContent []byte) error{
	"deleted":     func(path string, _ []byte) error { return os.Remove(path) },
	"overwritten": func(path string, olderContent []byte) error { return os.WriteFile(path, olderContent, 0o600) },
	"replaced":    func(path string, olderContent []byte) error { return durable.WriteFile(path, olderContent, 0o600) },
}

// ReadFile returns the content of path.
func ReadFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// FindLastPath returns the last path that matches pattern.
func FindLastPath(t testing.TB, pattern string) string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return slices.Max(paths)
}
