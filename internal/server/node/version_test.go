package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

type idleService struct{}

func (idleService) HandleMessages(protocol.Address, []protocol.Message) {}
func (idleService) HandleDisconnect(protocol.Address)                   {}
func (idleService) GetHealth() cluster.Health                           { return cluster.Health{Ready: true} }

func (idleService) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func TestNodeStopsAtAClusterVersionThatItCannotRead(t *testing.T) {
	for _, source := range []string{"saved view", "sequencer"} {
		t.Run(source, func(t *testing.T) {
			sequencer := httptest.NewUnstartedServer(nil)
			defer sequencer.Close()
			clusterFile := &cluster.View{ClusterID: "test", Nodes: []cluster.Node{
				{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Address: sequencer.Listener.Addr().String()},
				{ID: 2, Name: "aggregator-1", Role: cluster.Aggregator, Address: "127.0.0.1:0"},
			}}
			committed, directory := clusterFile.Clone(), t.TempDir()
			committed.Version, committed.ClusterVersion = 5, cluster.SupportedVersion+1
			sequencer.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if err := transport.CheckRequestVersion(writer, request, committed.ClusterVersion); err != nil {
					apierror.WriteResponse(writer, err)
				} else if _ = WriteJSON(writer, committed); transport.IsNodeStream(request) {
					t.Error("the handshake accepted the node's stream")
				}
			})
			if source == "sequencer" {
				sequencer.Start()
			} else {
				require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), encodeState(&savedState{2, *committed}), 0o600))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorContains(t, Run(ctx, Options{
				ClusterFile: clusterFile, Name: "aggregator-1", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
				Roles: map[cluster.Role]StartFunc{cluster.Aggregator: func(*Environment) (Service, error) { return idleService{}, nil }},
			}), "install the release that the other nodes run")
		})
	}
}
