package index

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// truncateManifest removes the last byte, and so the last edit, of Pebble's manifest.
func (f *fixture) truncateManifest() {
	names, err := f.options.FS.List(f.options.Directory)
	require.NoError(f, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
	path := f.options.FS.PathJoin(f.options.Directory, slices.Max(names))
	file, err := f.options.FS.Open(path)
	require.NoError(f, err)
	data, err := io.ReadAll(file)
	require.NoError(f, errors.Join(err, file.Close()))
	require.NoError(f, disk.ReplaceFile(f.options.FS, path, data[:len(data)-1]))
}

func TestRestoreDetectsALostFlush(t *testing.T) {
	for _, epochLength := range []uint64{0, 16} {
		for flushCount := 1; flushCount <= 2; flushCount++ {
			t.Run(fmt.Sprintf("epoch length %d, flush %d", epochLength, flushCount), func(t *testing.T) {
				f := newFixture(t, 0, epochLength)
				for index := range flushCount + 1 {
					f.generateChanges(50)
					f.checkTree(uint64(len(f.changes)), "")
					if index < flushCount {
						f.stop()
						f.start() // flushes the write-ahead log, and deletes it
					}
				}
				f.stop()
				f.truncateManifest()
				damaged, err := Open(f.options)
				require.NoError(t, err)
				defer damaged.Close()
				_, err = damaged.Restore(t.Context())
				require.ErrorIs(t, err, ErrDamaged)
			})
		}
	}
}
