package syncs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A store to a dirty mapped page updates no timestamp, like the later part of one large write(2).
func TestSaveFindsAWriteThatUpdatesNoTimestamp(t *testing.T) {
	f := startFixture(t)
	for name, parent := range map[string]string{"default": t.TempDir(), "tmpfs": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			directory, err := os.MkdirTemp(parent, "checkout")
			if err != nil {
				t.Skipf("cannot create a directory in %s: %v", parent, err)
			}
			defer os.RemoveAll(directory)
			f.SaveFiles("setup", tree{name: "0"})
			f.Run("checkout", directory)
			f.RunIn(directory, 0, "changes")
			file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR, 0)
			require.NoError(t, err)
			mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, errors.Join(err, file.Close()))
			defer func() { require.NoError(t, unix.Munmap(mapping)) }()
			require.Equal(t, "0", string(mapping))
			for _, content := range []string{"0", "1", "2"} {
				copy(mapping, content)
				f.RunIn(directory, 0, "save")
				f.RunIn(directory, 0, "changes")
				require.Equal(t, content, f.Run("cat", name))
			}
		})
	}
}
