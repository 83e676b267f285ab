package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableStateFileIsDamage(t *testing.T) {
	directory := t.TempDir()
	// Address 0 is not mapped, so a read of it fails with EIO.
	require.NoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, stateFileName)))
	_, err := loadState(directory)
	if !errors.Is(err, syscall.EIO) {
		t.Skipf("reading /proc/self/mem returned %v, expected EIO", err)
	}
	require.ErrorIs(t, err, errDamagedState)
}
