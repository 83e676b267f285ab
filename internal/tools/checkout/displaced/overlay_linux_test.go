package displaced

import (
	"errors"
	"io/fs"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/mounttest"
)

// stopSweepAfterTheProbe returns a writable mapping of the displaced file.
func stopSweepAfterTheProbe(t *testing.T) (*fixture, []byte) {
	f := newFixture(t)
	t.Cleanup(f.referenceProbe.Close)
	mapping := f.displaceAndMapFile()
	require.NoError(t, f.root.WriteFile(unreportedDirectory, nil, 0o666)) // stops the sweep at its next step
	require.Error(t, f.sweepWithoutProcesses())
	return f, mapping
}

func TestKillAfterTheReferenceProbeLosesNoInvisibleWrite(t *testing.T) {
	t.Setenv("GOTMPDIR", mounttest.MountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f, mapping := stopSweepAfterTheProbe(t)
		require.NoError(t, errors.Join(f.root.Remove(unreportedDirectory), f.sweepWithoutProcesses()))
		copy(mapping, "own")
		require.NoError(t, errors.Join(syscall.Munmap(mapping), f.SweepAll()))
		f.sweepAfter(2 * uneditedRetention)
		f.requirePreserved("own")
	})
}

func TestKillAfterTheReferenceProbeLosesNoWriteAfterTheRetention(t *testing.T) {
	t.Setenv("GOTMPDIR", mounttest.MountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f, mapping := stopSweepAfterTheProbe(t)
		retainedPaths, err := fs.Glob(f.root.FS(), retainedDirectory+"/*/*")
		require.NoError(t, errors.Join(err, f.root.Remove(unreportedDirectory)))
		require.Len(t, retainedPaths, 1)
		listNoInodes := func() (map[uint64]bool, error) { return nil, nil }
		require.NoError(t, f.sweepExpiredFile(path.Dir(retainedPaths[0]), path.Base(retainedPaths[0]), listNoInodes))
		copy(mapping, "own")
		require.NoError(t, syscall.Munmap(mapping))
		f.requirePreserved("own")
	})
}
