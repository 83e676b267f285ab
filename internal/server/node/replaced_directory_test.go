package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// scriptedService is an idleService with another Run.
type scriptedService struct {
	idleService
	run func() error
}

func (s scriptedService) Run(context.Context) error { return s.run() }

func TestNodeDoesNotModifyADirectoryThatReplacesItsOwn(t *testing.T) {
	directory, volume := filepath.Join(t.TempDir(), "data"), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(volume, "index"), 0o700))
	startRole := func(environment *Environment) (Service, error) {
		return scriptedService{run: func() error {
			assert.NoError(t, errors.Join(os.Rename(directory, directory+".hidden"), os.Rename(volume, directory)))
			// A log store reacts like this to the loss of its files.
			_, err := environment.FS.Create(filepath.Join(directory, "foreign.log"), vfs.WriteCategoryUnspecified)
			return errors.Join(err, environment.FS.RemoveAll(filepath.Join(directory, "index")))
		}}, nil
	}
	err := Run(t.Context(), Options{
		ClusterFile: &cluster.View{ClusterID: "test", Nodes: []cluster.Node{
			{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Address: "127.0.0.1:0"},
			{ID: 2, Name: "logserver-1", Role: cluster.LogServer, Address: "127.0.0.1:0"},
		}},
		Name: "logserver-1", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
		Roles: map[cluster.Role]StartFunc{cluster.LogServer: startRole},
	})
	assert.NoFileExists(t, filepath.Join(directory, "foreign.log"))
	assert.DirExists(t, filepath.Join(directory, "index"))
	require.ErrorContains(t, err, "the data directory was deleted or replaced")
}
