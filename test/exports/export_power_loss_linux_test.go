package exports

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestExportSurvivesAPowerLoss(t *testing.T) {
	imagePath := filepath.Join(t.TempDir(), "image")
	if err := exec.Command("mkfs.ext4", "-q", imagePath, "32M").Run(); err != nil {
		t.Skipf("cannot create an ext4 image: %v", err)
	}
	mountPoint, err := campaigntest.MountImage(t, imagePath)
	if err != nil {
		t.Skipf("cannot mount an image: %v", err)
	}
	f := campaigntest.StartFixture(t)
	gittest.RunGit(t, mountPoint, "init", "--quiet", "--bare")
	require.NoError(t, exec.Command("sync", "--file-system", mountPoint).Run())
	for _, content := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"a": content})
		f.Run("export", mountPoint, "--branch", "agents/night")
		copyPath := filepath.Join(t.TempDir(), "image")
		require.NoError(t, exec.Command("cp", imagePath, copyPath).Run())
		recovered, err := campaigntest.MountImage(t, copyPath)
		require.NoError(t, err)
		require.Equal(t, content, gittest.RunGit(t, recovered, "show", "agents/night:a"))
		gittest.RunGit(t, recovered, "fsck", "--strict")
	}
}
