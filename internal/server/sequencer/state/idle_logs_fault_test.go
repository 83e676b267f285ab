package state

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

func TestDamagedTableNeverMakesAnEvictedAgentNew(t *testing.T) {
	_, store := newStoreWithEvictedLog(t)
	var rows []protocol.Row
	for key, value := range store {
		rows = append(rows, protocol.Row{Key: []byte(key), Value: value})
	}
	faults := maps.Clone(disktest.FileLosses)
	faults["flipped"] = func(path string, _ []byte) error {
		data := disktest.ReadFile(t, path)
		data[40] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for name, damageFile := range faults {
		t.Run(name, func(t *testing.T) {
			config := raftstore.DiskConfig{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "raft"), Logger: slog.New(slog.DiscardHandler)}
			writeRows := func(write func([]protocol.Row) error) error { return write(rows) }
			require.NoError(t, raftstore.Bootstrap(config.FS, config.Directory, []cluster.NodeID{1}, writeRows))
			path := disktest.FindLastPath(t, config.Directory+"/store-*/*.sst")
			require.NoError(t, damageFile(path, disktest.ReadFile(t, path)[:100]))

			storage, err := raftstore.OpenDiskStorage(config)
			require.NoError(t, err)
			defer storage.Close()
			if _, err = LookUpLog(storage, "a"); err == nil {
				require.Zero(t, storage.LoadLog().Commit, "only a sequencer without any state, which needs a snapshot, may lack the agent")
			}
		})
	}
}
