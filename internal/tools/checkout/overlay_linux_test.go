package checkout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/mounttest"
)

func TestSignaturesAreNotTrustedOnOverlayFSOverTmpfs(t *testing.T) {
	isTrusted := func(directory string) bool {
		checkout, err := Create(directory+"/checkout", Settings{})
		require.NoError(t, err)
		defer checkout.Close()
		now, err := checkout.readFileSystemClock()
		require.NoError(t, err)
		return now != 0
	}
	require.False(t, isTrusted(mounttest.MountOverlay(t, mounttest.MountFileSystem(t, "tmpfs", ""))))
	require.Equal(t, isTrusted(t.TempDir()), isTrusted(mounttest.MountOverlay(t, t.TempDir())))
}

func TestScanFindsAMappedWriteOnOverlayFSOverTmpfs(t *testing.T) {
	t.Setenv("GOTMPDIR", mounttest.MountOverlay(t, mounttest.MountFileSystem(t, "tmpfs", ""))) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f := newRaceFixture(t)
		file, err := f.root.OpenFile(racedPath, os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, len("old"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, errors.Join(err, file.Close()))
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		copy(mapping, "old")
		require.NoError(t, f.updateState(func(state *transaction) error {
			state.SyncTarget = nil
			return state.replaceRecord(racedPath, &f.update.base)
		}))
		readChangeTime := func(filePath string) uint64 {
			info, err := f.root.Lstat(filePath)
			require.NoError(t, err)
			return computeSignature(info).changedNanoseconds
		}
		// A signature of the current clock tick is discarded on every file system.
		for isRacy := true; isRacy; isRacy = readChangeTime(clockFile) <= readChangeTime(racedPath) {
			require.NoError(t, f.root.WriteFile(clockFile, nil, 0o666))
		}
		for expectedCount, content := range []string{"old", "own"} {
			copy(mapping, content)
			changes, err := f.ListChanges(t.Context())
			require.NoError(t, err)
			require.Len(t, changes.Files, expectedCount)
		}
	})
}
