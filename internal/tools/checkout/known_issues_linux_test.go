package checkout

import (
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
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

func TestKnownIssueKillAfterTheReferenceProbeLosesAnInvisibleWrite(t *testing.T) {
	t.Setenv("GOTMPDIR", mountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("overlayfs", func(t *testing.T) {
		f := newRaceFixture(t)
		defer f.referenceProbe.Close()
		mapping := f.displaceAndMapFile()
		defer func() { require.NoError(t, syscall.Munmap(mapping)) }()
		displacedPath := f.listDisplacedFiles()[0][len(f.root.Name())+1:]
		listNoInodes := func() (map[uint64]bool, error) { return nil, nil }
		_, isInvisible, err := f.findReferences(displacedPath, listNoInodes) // the last step of the killed sweep
		require.NoError(t, err)
		require.True(t, isInvisible)
		require.NoError(t, f.sweepDisplacedFile(path.Dir(displacedPath), path.Base(displacedPath), listNoInodes))
		parsed, _ := parseDisplacedName(path.Base(displacedPath))
		knownissue.ExpectFailure(t, f.hasPath(preservedDirectory+"/"+parsed.id), "the mapped file is preserved", "a deleted file")
	})
}

func TestKnownIssueSignatureMissesAMappedWriteOnOverlayFSOverTmpfs(t *testing.T) {
	root, err := os.OpenRoot(mountOverlay(t, mountFileSystem(t, "tmpfs", "")))
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.WriteFile("file", []byte("0"), 0o666))
	file, err := root.OpenFile("file", os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	copy(mapping, "1")
	info, err := root.Lstat("file")
	require.NoError(t, err)
	tracksWrites, err := localfs.TracksMappedWrites(root)
	require.NoError(t, err)
	isTrusted := tracksWrites && localfs.WillWritesUpdateTimestamps(root, "file")
	copy(mapping, "2")
	isDetected := !isTrusted || !isUnchangedSince(root, "file", computeSignature(info))
	knownissue.ExpectFailure(t, isDetected, "the write invalidates the signature", "a trusted, unchanged signature")
}
