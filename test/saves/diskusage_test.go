package saves

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/contenttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// saveFunc saves data at path, over the version at base, and returns the new version.
type saveFunc func(path string, data []byte, base uint64) uint64

func openGoSaver(t *testing.T, c *testcluster.Cluster) saveFunc {
	ctx := testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "editor")
	require.NoError(t, err)
	return func(path string, data []byte, base uint64) uint64 {
		receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, data, client.BaseVersion(base))}})
		require.NoError(t, err)
		require.Empty(t, receipt.Conflicts)
		return receipt.Position
	}
}

func openHTTPSaver(t *testing.T, c *testcluster.Cluster) saveFunc {
	server := gateway{t, c.Servers[0]}
	epoch, sequence := server.openAgent("editor").Epoch, 0
	return func(path string, data []byte, base uint64) uint64 {
		body, err := json.Marshal(map[string]any{
			"epoch": epoch, "files": []map[string]any{{"op": "put", "path": path, "base_version": base, "content_base64": data}},
		})
		require.NoError(t, err)
		sequence++
		result := server.sendRequest(http.MethodPut, fmt.Sprintf("editor/changes/%d?timeout=2m", sequence), string(body))
		require.Equal(t, "applied", result.Status, result.Error)
		return result.Position
	}
}

func sumFileSizes(t *testing.T, directory string) (byteCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			byteCount += int(info.Size())
		}
		return err
	}))
	return byteCount
}

func TestSmallEditsTakeUnder3KBOfEachReplica(t *testing.T) {
	t.Parallel()
	// The versions of a file span four chains of deltas.
	const fileCount, versionCount = 20, 52
	histories := contenttest.GenerateVersions(contenttest.LoadSourceFiles(t, fileCount), versionCount-1)
	for name, openSaver := range map[string]func(*testing.T, *testcluster.Cluster) saveFunc{"go": openGoSaver, "http": openHTTPSaver} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t)
			save, contentBytes := openSaver(t, c), 0
			for index, history := range histories {
				var version uint64
				for _, data := range history {
					version = save(fmt.Sprint(index), data, version)
					contentBytes += len(data)
				}
			}
			// This client has no cache, so it decodes what the log servers hold.
			config := c.GetConfig()
			config.DisableCache = true
			ctx := testcluster.NewContext(t)
			reader, err := client.Dial(ctx, config)
			require.NoError(t, err)
			defer reader.Close()
			for index, history := range histories {
				file, err := reader.ReadFile(ctx, fmt.Sprint(index))
				require.NoError(t, err)
				require.Equal(t, history[versionCount-1], file.Content)
			}
			c.Stop()
			replicaBytes := sumFileSizes(t, c.GetNode("logserver-1").DataDirectory) / (fileCount * versionCount)
			t.Logf("bytes for each save: %d of content, %d on a log server", contentBytes/(fileCount*versionCount), replicaBytes)
			require.Less(t, replicaBytes, 3000)
		})
	}
}
