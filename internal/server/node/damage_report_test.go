package node_test

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// damagedService fails after its start.
type damagedService struct{}

func (damagedService) HandleMessages(protocol.Address, []protocol.Message) {}
func (damagedService) HandleDisconnect(protocol.Address)                   {}
func (damagedService) GetHealth() cluster.Health                           { return cluster.Health{} }

func (damagedService) Run(context.Context) error {
	return &fs.PathError{Op: "unlinkat", Path: "resolver/snapshot.tmp", Err: syscall.EIO}
}

func TestStatusGivesTheRemedyForDamageThatStopsANode(t *testing.T) {
	c := testcluster.Start(t)
	damaged := c.GetNode("indexer-1")
	damaged.Stop()
	file, err := clusterfile.Load(filepath.Join(c.Directory, clusterfile.Name))
	require.NoError(t, err)
	options := node.Options{
		ClusterFile: file.GetView(), Name: damaged.Name, DataDirectory: damaged.DataDirectory, Logger: slog.New(slog.DiscardHandler),
		Roles: map[cluster.Role]node.StartFunc{cluster.Indexer: func(*node.Environment) (node.Service, error) { return damagedService{}, nil }},
	}
	remedy := "rename " + damaged.DataDirectory
	c.WaitForStatus(func(status *cluster.Status) error {
		if strings.Contains(fmt.Sprint(status.Problems), remedy) {
			return nil
		}
		if strings.Contains(fmt.Sprint(status.Problems), damaged.Name+" is down") {
			require.ErrorContains(t, node.Run(t.Context(), options), remedy)
		}
		return fmt.Errorf("the problems are %q, expected one with %q", status.Problems, remedy)
	})
}
