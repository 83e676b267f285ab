package displaced

import (
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/mounttest"
)

func TestFileThatAnInvisibleProcessMapsOnOverlayFSIsPreserved(t *testing.T) {
	t.Setenv("GOTMPDIR", mounttest.MountOverlay(t, t.TempDir())) // the parent of the subtests' TempDir
	sweepWithoutProcesses := func(f *fixture) {
		displacedPath := f.listDisplacedFiles()[0][len(f.root.Name())+1:]
		listNoInodes := func() (map[uint64]bool, error) { return nil, nil }
		require.NoError(f.t, f.sweepDisplacedFile(path.Dir(displacedPath), path.Base(displacedPath), listNoInodes))
		f.referenceProbe.Close()
		require.Empty(f.t, f.listDisplacedFiles())
	}
	t.Run("mapped", func(t *testing.T) {
		f := newFixture(t)
		mapping := f.displaceAndMapFile()
		sweepWithoutProcesses(f)
		copy(mapping, "own")
		require.NoError(t, syscall.Munmap(mapping))
		f.requirePreserved("own")
	})
	t.Run("unmapped", func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, syscall.Munmap(f.displaceAndMapFile()))
		sweepWithoutProcesses(f)
		f.requirePreserved()
	})
}
