package syncs

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// A copy of a mounted image holds only what its file system has written to the device, as after a power loss.
func TestPowerLossAfterACommandLeavesNoFalseEdit(t *testing.T) {
	imagePath := filepath.Join(t.TempDir(), "image")
	if err := exec.Command("mkfs.ext4", "-q", imagePath, "32M").Run(); err != nil {
		t.Skipf("cannot create an ext4 image: %v", err)
	}
	mountPoint, err := campaigntest.MountImage(t, imagePath)
	if err != nil {
		t.Skipf("cannot mount an image: %v", err)
	}
	f, directory := startFixture(t), filepath.Join(mountPoint, "checkout")
	requireDurableFiles := func() {
		t.Helper()
		copyPath := filepath.Join(t.TempDir(), "image")
		require.NoError(t, exec.Command("cp", imagePath, copyPath).Run())
		recovered, err := campaigntest.MountImage(t, copyPath)
		require.NoError(t, err)
		require.Empty(t, f.RunIn(filepath.Join(recovered, "checkout"), 0, "changes").Stdout)
		require.Equal(t, gittest.ReadTree(t, directory), gittest.ReadTree(t, filepath.Join(recovered, "checkout")))
	}
	f.SaveFiles("setup", campaigntest.GenerateManyFiles(2500, "first"))
	f.Run("checkout", directory)
	requireDurableFiles()

	f.SaveFiles("other", tree{"d00/f0000": "replaced", "d01/f0001": absent, "new/directory/file": "created"})
	f.RunIn(directory, 0, "sync")
	requireDurableFiles()

	campaigntest.EditFiles(t, directory, tree{"d02/f0002": "saved", "d03/f0003": absent, "own/file": "added"})
	f.RunIn(directory, 0, "save")
	requireDurableFiles()

	campaigntest.EditFiles(t, directory, tree{"d04/f0004": "discarded"})
	f.RunIn(directory, 0, "restore", ".")
	requireDurableFiles()
}
