package upgrade

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const mountName = "mount"

// startMount mounts the subdirectory mountName, and returns its path and a function that unmounts it.
func (w *workspace) startMount() (directory string, stop func()) {
	testcluster.FindProgram(w.t, "fusermount3")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		w.t.Skip(err)
	}
	device.Close()
	directory = filepath.Join(w.directory, mountName)
	mount := testcluster.NewCommand(w.t, testcluster.Invocation{
		Binary: w.binary, Arguments: []string{"mount", directory}, Environment: w.environment,
	})
	mount.Stderr = w.t.Output()
	stdout, err := mount.StdoutPipe()
	require.NoError(w.t, err)
	require.NoError(w.t, mount.Start())
	w.t.Cleanup(func() { _ = exec.Command("fusermount3", "-u", "-z", directory).Run() }) // it is mounted only after a failure
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(w.t, err)
	return directory, func() {
		require.NoError(w.t, mount.Process.Signal(syscall.SIGTERM))
		require.NoError(w.t, mount.Wait())
	}
}

func TestRecordMount(t *testing.T) {
	r := newRecorder(t)
	require.Contains(t, archiveReleases, *releaseCommit)
	stopDev := r.startDev()
	for _, path := range []string{"conflicted", "deleted", "old/moved", "src/edited", "src/unread", "updated"} {
		r.putFile("other", path, "first version of "+path+"\n")
	}
	directory, stopMount := r.startMount()
	for path, content := range map[string]string{"conflicted": "ours\n", "src/edited": "unsaved edit\n", "src/added": "unsaved file\n"} {
		gittest.WriteFile(t, directory, path, content)
	}
	r.removeFiles(mountName + "/deleted")
	require.NoError(t, os.Rename(filepath.Join(directory, "old"), filepath.Join(directory, "new")))
	r.putFile("other", "conflicted", "theirs\n")
	result := r.invoke(mountName, "", "sync")
	require.Equal(t, conflictExitCode, result.ExitCode, result.Stderr)
	r.putFile("other", "updated", "after the last sync\n")
	stopMount()
	stopDev()
	r.writeArchive(*releaseCommit + "-mount")
}

func TestReleasedMountKeepsItsEditsAndConflict(t *testing.T) {
	for _, commit := range archiveReleases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartFromArchive(t, formatArchivePath(commit+"-mount"))
			w := &workspace{t: t, binary: testcluster.GetBinary(t), directory: c.Directory, environment: c.GetEnvironment()}
			directory, stopMount := w.startMount()
			defer stopMount()
			mounted := gittest.ReadTree(t, directory)
			require.Contains(t, mounted["conflicted"], "<<<<<<<")
			expected := map[string]string{
				"conflicted": mounted["conflicted"], "new/moved": "first version of old/moved\n", "src/added": "unsaved file\n",
				"src/edited": "unsaved edit\n", "src/unread": "first version of src/unread\n", "updated": "first version of updated\n",
			}
			require.Equal(t, expected, mounted)
			require.Equal(t, conflictExitCode, w.invoke(mountName, "", "save").ExitCode)

			expected["conflicted"], expected["updated"] = "resolved\n", "after the last sync\n"
			gittest.WriteFile(t, directory, "conflicted", expected["conflicted"])
			w.runIn(mountName, "sync")
			w.runIn(mountName, "save")
			stored := t.TempDir()
			c.Run("checkout", stored)
			require.Equal(t, expected, gittest.ReadTree(t, stored))
		})
	}
}
