package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// DamageRecord changes the first byte of text in the log files of a running log server, once one of them has it.
func (n *Node) DamageRecord(text string) {
	t := n.cluster.t
	WaitUntil(t, func() error {
		paths, err := filepath.Glob(filepath.Join(n.DataDirectory, "log", "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if offset := bytes.Index(data, []byte(text)); offset >= 0 {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte{^text[0]}, int64(offset))
				require.NoError(t, err)
				return file.Close()
			}
		}
		return fmt.Errorf("the log files of %s lack %q", n.Name, text)
	})
}
