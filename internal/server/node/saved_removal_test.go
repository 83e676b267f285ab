package node

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestNodeSavesItsRemovalUnlessARestoreIsPending(t *testing.T) {
	const savedVersion, laterVersion = 5, 6
	for isPending, expectedVersion := range map[bool]uint64{true: savedVersion, false: laterVersion} {
		t.Run(fmt.Sprint("pending=", isPending), func(t *testing.T) {
			t.Parallel()
			peer, directory := httptest.NewUnstartedServer(nil), t.TempDir()
			defer peer.Close()
			clusterFile := &cluster.View{ClusterID: "test", Nodes: []cluster.Node{
				{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Host: "remote", Address: peer.Listener.Addr().String()},
				{ID: 2, Name: "sequencer-2", Role: cluster.Sequencer, Host: "local", Address: "127.0.0.1:0", Spare: true},
			}}
			copied := clusterFile.Clone()
			copied.Version, copied.HistoryID, copied.ClusterVersion = savedVersion, "0123456789abcdef0123456789abcdef", cluster.SupportedVersion
			require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), encodeState(&savedState{2, *copied}), 0o600))
			later := copied.Clone()
			later.Version, later.Nodes[1].Removed, later.IsRestorePending = laterVersion, true, isPending
			peer.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if transport.CheckRequestVersion(writer, request, later.ClusterVersion) != nil || request.URL.Path != transport.PeerViewPath {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				writer.Header().Set(transport.HistoryHeader, later.HistoryID)
				_ = WriteJSON(writer, transport.NewPeerView(later))
			})
			peer.Start()
			getSavedVersion := func() uint64 {
				views := cluster.NewNodeViewHolder(clusterFile)
				RestoreViews(filepath.Dir(directory), views)
				return views.Get().Version
			}

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, Run(ctx, Options{
				ClusterFile: clusterFile, Name: "sequencer-2", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
				Roles: map[cluster.Role]StartFunc{cluster.Sequencer: func(*Environment) (Service, error) { return idleService{}, nil }},
			}), ErrRemoved)
			require.Equal(t, expectedVersion, getSavedVersion())
		})
	}
}
