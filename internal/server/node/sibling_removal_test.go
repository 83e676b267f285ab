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

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestCopySavesTheRemovalOfItsHostsLogServerOnlyOnceConfirmed(t *testing.T) {
	const copiedVersion, laterVersion = 5, 6
	for name, test := range map[string]struct {
		serverHost          string
		isCopy, isConfirmed bool
		expectedVersion     uint64
		siblingRole         cluster.Role
	}{
		"unconfirmed": {"local", true, false, copiedVersion, cluster.LogServer},
		"confirmed":   {"local", true, true, laterVersion, cluster.LogServer},
		"in place":    {"local", false, false, laterVersion, cluster.LogServer},
		"gateway":     {"local", true, false, copiedVersion, cluster.Gateway},
		"other host":  {"remote", true, false, laterVersion, cluster.LogServer},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer, directory := httptest.NewUnstartedServer(nil), t.TempDir()
			defer peer.Close()
			clusterFile := &cluster.View{ClusterID: "test", Nodes: []cluster.Node{
				{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Host: "remote", Address: peer.Listener.Addr().String()},
				{ID: 2, Name: "sequencer-2", Role: cluster.Sequencer, Host: "local", Address: "127.0.0.1:0", Spare: true},
				{ID: 3, Name: "sibling", Role: test.siblingRole, Host: test.serverHost, Address: "127.0.0.1:0", Spare: true},
			}}
			copied := clusterFile.Clone()
			copied.Version, copied.HistoryID, copied.ClusterVersion = copiedVersion, "0123456789abcdef0123456789abcdef", cluster.SupportedVersion
			require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), encodeState(&savedState{2, *copied}), 0o600))
			if test.isCopy {
				require.NoError(t, os.WriteFile(filepath.Join(directory, witnessFileName), []byte("\n"), 0o600))
			}
			// The sequencer's own removal ends Run, which shows that it has processed the view.
			later := copied.Clone()
			later.Version, later.Nodes[1].Removed, later.Nodes[2].Removed = laterVersion, !test.isConfirmed, true
			peer.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if transport.CheckRequestVersion(writer, request, later.ClusterVersion) != nil || request.URL.Path != transport.PeerViewPath {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				if writer.Header().Set(transport.HistoryHeader, later.HistoryID); test.isConfirmed {
					writer.Header().Set(transport.ConfirmedHeader, "1")
				}
				_ = WriteJSON(writer, later)
			})
			peer.Start()
			getSavedVersion := func() uint64 {
				views := cluster.NewNodeViewHolder(clusterFile)
				RestoreViews(filepath.Dir(directory), views)
				return views.Get().Version
			}

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			expectedError := ErrRemoved
			if test.isConfirmed {
				expectedError = nil
				go RunPeriodically(ctx, 10*time.Millisecond, func() {
					if getSavedVersion() == laterVersion {
						cancel()
					}
				})
			}
			require.ErrorIs(t, Run(ctx, Options{
				ClusterFile: clusterFile, Name: "sequencer-2", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
				Roles: map[cluster.Role]StartFunc{cluster.Sequencer: func(*Environment) (Service, error) { return idleService{}, nil }},
			}), expectedError)
			require.Equal(t, test.expectedVersion, getSavedVersion())
		})
	}
}
