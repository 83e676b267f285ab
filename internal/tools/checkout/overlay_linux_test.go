package checkout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountFileSystem returns the mount point. It skips t if the mount fails, as it does without root.
func mountFileSystem(t *testing.T, fileSystemType, options string) string {
	mountPoint := t.TempDir()
	if err := unix.Mount(fileSystemType, mountPoint, fileSystemType, 0, options); err != nil {
		t.Skipf("cannot mount %s: %v", fileSystemType, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

// mountOverlay returns the mount point of an overlayfs whose upper layer is in upperParent.
func mountOverlay(t *testing.T, upperParent string) string {
	require.NoError(t, errors.Join(os.Mkdir(upperParent+"/upper", 0o777), os.Mkdir(upperParent+"/work", 0o777)))
	return mountFileSystem(t, "overlay", fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work", t.TempDir(), upperParent))
}

func TestKillAfterTheReferenceProbeLosesNoInvisibleWrite(t *testing.T) {
	t.Setenv("GOTMPDIR", mountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f := newRaceFixture(t)
		defer f.referenceProbe.Close()
		mapping := f.displaceAndMapFile()
		require.NoError(t, f.root.WriteFile(unreportedDirectory, nil, 0o666)) // stops the sweep at its next step
		require.Error(t, f.sweepWithoutProcesses())
		require.NoError(t, errors.Join(f.root.Remove(unreportedDirectory), f.sweepWithoutProcesses()))
		copy(mapping, "own")
		require.NoError(t, errors.Join(syscall.Munmap(mapping), f.SweepDisplacedFiles()))
		f.sweepAfter(2 * uneditedRetention)
		f.requireContents("new", "own")
	})
}

func TestSignaturesAreNotTrustedOnOverlayFSOverTmpfs(t *testing.T) {
	isTrusted := func(directory string) bool {
		checkout, err := Create(directory+"/checkout", Settings{})
		require.NoError(t, err)
		defer checkout.Close()
		now, err := checkout.readFileSystemClock()
		require.NoError(t, err)
		return now != 0
	}
	require.False(t, isTrusted(mountOverlay(t, mountFileSystem(t, "tmpfs", ""))))
	require.Equal(t, isTrusted(t.TempDir()), isTrusted(mountOverlay(t, t.TempDir())))
}

func TestKillAfterTheReferenceProbeLosesNoWriteAfterTheRetention(t *testing.T) {
	t.Setenv("GOTMPDIR", mountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f := newRaceFixture(t)
		defer f.referenceProbe.Close()
		mapping := f.displaceAndMapFile()
		require.NoError(t, f.root.WriteFile(unreportedDirectory, nil, 0o666)) // stops the sweep at its next step
		require.Error(t, f.sweepWithoutProcesses())
		retainedPaths, err := fs.Glob(f.root.FS(), retainedDirectory+"/*/*")
		require.NoError(t, errors.Join(err, f.root.Remove(unreportedDirectory)))
		require.Len(t, retainedPaths, 1)
		listNoInodes := func() (map[uint64]bool, error) { return nil, nil }
		require.NoError(t, f.sweepExpiredFile(path.Dir(retainedPaths[0]), path.Base(retainedPaths[0]), listNoInodes))
		copy(mapping, "own")
		require.NoError(t, syscall.Munmap(mapping))
		f.requireContents("new", "own")
	})
}

func TestScanFindsAMappedWriteOnOverlayFSOverTmpfs(t *testing.T) {
	t.Setenv("GOTMPDIR", mountOverlay(t, mountFileSystem(t, "tmpfs", ""))) // the parent of the subtest's TempDir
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
