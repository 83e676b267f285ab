package budgets

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The retention tests have this scenario for log servers and sequencers.
func TestRowsThatFillADiskRefuseSavesUntilTheArchiveReturns(t *testing.T) {
	const fileCount, limitBytes, reserveBytes, headroomBytes = 500, 64 << 20, 16 << 20, 1 << 20
	for _, role := range []cluster.Role{cluster.Indexer, cluster.Resolver} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			mountPoint, directory := filepath.Join(t.TempDir(), "mount"), t.TempDir()
			setMountTarget := func(target string) {
				require.NoError(t, errors.Join(os.Symlink(target, mountPoint+".new"), os.Rename(mountPoint+".new", mountPoint)))
			}
			setMountTarget(directory)
			c := testcluster.Start(t, "--archive", "file://"+mountPoint+"/archive", "--disk-limit", "64MiB", "--resolvers", "2")
			agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "agent")
			require.NoError(t, err)
			// Each change replaces every file with its sequence, which is also its position.
			var sequence uint64
			submitChange := func() error {
				var saved client.Change
				for index := range fileCount {
					base := client.BaseSequence(sequence)
					if sequence == 0 {
						base = client.BaseVersion(0)
					}
					saved.Files = append(saved.Files, client.Put(fmt.Sprint(index), fmt.Append(nil, sequence+1, " ", index), base))
				}
				_, err := agent.Submit(saved)
				if err == nil {
					sequence++
				}
				return err
			}
			require.NoError(t, submitChange())
			c.Run("head", "--at", "1", "--timeout", "3m")
			c.Run("backup")
			setMountTarget(os.DevNull)
			require.Equal(t, 1, c.Invoke(testcluster.Invocation{Arguments: []string{"backup", "--timeout", "1s"}}).ExitCode)
			node := c.ListNodes(role)[0]
			ballast := make([]byte, limitBytes-reserveBytes-headroomBytes-disk.MeasureDirectory(node.DataDirectory))
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "ballast"), ballast, 0o600))
			testcluster.WaitUntil(t, func() error {
				err := submitChange()
				if !errors.Is(err, client.ErrOverloaded) || !strings.Contains(err.Error(), node.Name) {
					return errors.Join(errors.New("no save was refused for the full disk"), err)
				}
				return nil
			})
			requireContent(t, c, "7", 1, []byte("1 7"))

			setMountTarget(directory)
			testcluster.WaitUntil(t, submitChange)
			c.Run("head", "--at", fmt.Sprint(sequence), "--timeout", "3m")
			for _, position := range []uint64{1, sequence / 2, sequence} {
				requireContent(t, c, "7", position, fmt.Append(nil, position, " 7"))
			}
			c.Run("verify")
		})
	}
}
