package displaced

import (
	"errors"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (f *fixture) sweepWithoutProcesses() (err error) {
	listNoInodes := func() (map[uint64]bool, error) { return nil, nil }
	for _, displacedPath := range f.listDisplacedFiles() {
		displacedPath = displacedPath[len(f.root.Name())+1:]
		err = errors.Join(err, f.sweepDisplacedFile(path.Dir(displacedPath), path.Base(displacedPath), listNoInodes))
	}
	return err
}

// sweepWithRemoteWriter returns a descriptor of the displaced file that the first sweep could not see, like one on another machine.
func (f *fixture) sweepWithRemoteWriter() *os.File {
	var status unix.Statfs_t
	if require.NoError(f.t, unix.Statfs(f.root.Name(), &status)); status.Type == unix.OVERLAYFS_SUPER_MAGIC {
		f.t.Skip("the reference probe of overlayfs sees every writer")
	}
	require.NoError(f.t, f.root.Chtimes(treePath, time.Unix(1, 0), time.Unix(1, 0))) // the grace period has passed since the last write
	file := f.displaceAndOpenFile()
	f.lacksLeases = true
	require.NoError(f.t, f.sweepWithoutProcesses())
	return file
}

func TestWriteOfAnotherMachineAfterTheGracePeriodIsPreserved(t *testing.T) {
	for _, sweep := range []func(*fixture){
		func(f *fixture) { require.NoError(t, f.SweepAll()) },
		func(f *fixture) { f.sweepAfter(2 * uneditedRetention) },
	} {
		f := newFixture(t)
		file := f.sweepWithRemoteWriter()
		require.NoError(t, f.SweepAll())
		f.requirePreserved()
		_, err := file.WriteString(" late")
		require.NoError(t, errors.Join(err, file.Close()))
		sweep(f)
		f.requirePreserved("old late")
		require.Equal(t, treePath, f.listWarnings()[0].Path)
	}
}

func TestUneditedRetainedFileIsDeletedAfterTheRetentionPeriod(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.sweepWithRemoteWriter().Close())
	for index, delay := range []time.Duration{uneditedRetention - time.Hour, uneditedRetention + 2*time.Hour} {
		f.sweepAfter(delay)
		directories, err := f.listDirectory(".cutlog/retained")
		require.NoError(t, err)
		require.Len(t, directories, 1-index)
		f.requirePreserved()
	}
}

func TestWriteOfAnotherMachineAfterTheRetentionIsNotPreserved(t *testing.T) {
	f := newFixture(t)
	// A second link keeps the inode without a descriptor on this machine.
	require.NoError(t, errors.Join(f.root.Link(treePath, "remote"), f.sweepWithRemoteWriter().Close()))
	f.sweepAfter(2 * uneditedRetention)
	require.NoError(t, errors.Join(f.root.WriteFile("remote", []byte("late"), 0o666), f.SweepAll()))
	require.Empty(t, f.listWarnings())
	f.requirePreserved()
}
