package syncs

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

// shutDownFileSystem makes an ext4 file system write nothing further to its device.
func shutDownFileSystem(t *testing.T, mountPoint string) {
	const shutdownRequest, withoutJournalFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(mountPoint)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutJournalFlush))
}

func TestMovedDataSurvivesAPowerLoss(t *testing.T) {
	imagePath := filepath.Join(t.TempDir(), "image")
	if err := exec.Command("mkfs.ext4", "-q", "-m", "0", imagePath, "4G").Run(); err != nil {
		t.Skipf("cannot create an ext4 image: %v", err)
	}
	mountPoint, err := campaigntest.MountImage(t, imagePath)
	if err != nil {
		t.Skipf("cannot mount an image: %v", err)
	}
	f := startFixture(t)
	f.SaveFiles("before", tree{"before": "saved before the move"})
	f.Stop()
	startOnFileSystem := func(root string) {
		for _, node := range f.Nodes {
			index := slices.Index(node.Command, node.DataDirectory)
			node.DataDirectory = filepath.Join(root, node.Name)
			node.Command[index] = node.DataDirectory
			node.Start()
		}
		f.WaitUntilHealthy()
	}
	for _, node := range f.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "node.witness")))
		require.NoError(t, os.CopyFS(filepath.Join(mountPoint, node.Name), os.DirFS(node.DataDirectory)))
	}
	archiveFiles := os.DirFS(filepath.Join(f.Directory, archive.DevDirectoryName))
	require.NoError(t, os.CopyFS(filepath.Join(mountPoint, archive.DevDirectoryName), archiveFiles))
	startOnFileSystem(mountPoint)
	f.SaveFiles("after", tree{"after": "saved after the move"})

	for _, node := range f.Nodes {
		node.Kill()
	}
	shutDownFileSystem(t, mountPoint)
	copyPath := filepath.Join(t.TempDir(), "image")
	require.NoError(t, exec.Command("cp", imagePath, copyPath).Run())
	recovered, err := campaigntest.MountImage(t, copyPath)
	require.NoError(t, err)
	startOnFileSystem(recovered)
	require.Equal(t, "saved before the move", f.Run("cat", "before"))
	require.Equal(t, "saved after the move", f.Run("cat", "after"))
}
