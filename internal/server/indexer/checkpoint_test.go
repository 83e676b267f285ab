package indexer

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func TestDiscardedCopyDoesNotCountTowardALaterFailure(t *testing.T) {
	files, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	require.NoError(t, files.MkdirAll("outgoing", 0o700))
	source := &peer{position: minCopyLag}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		source.position = 0 // as if the replay had overtaken the copy
		_ = index.SendCheckpoint(files, "outgoing", writer)
	}))
	defer server.Close()
	source.Node = cluster.Node{ID: 2, Role: cluster.Indexer, Address: server.Listener.Addr().String()}
	views := cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{source.Node}})
	dialer := transport.NewDialer(views, 1, nil)
	defer dialer.Close()
	opened, err := index.Open(index.Options{FS: files, Directory: indexDirectory, Logger: logger})
	require.NoError(t, err)
	defer opened.Close()
	restored, err := opened.Restore(t.Context())
	require.NoError(t, err)
	r := newReplica(t.Context(), &service{environment: &node.Environment{FS: files, Logger: logger, Views: views, Dialer: dialer}}, opened, restored)

	require.False(t, r.copyCheckpointIfFaster(t.Context(), []*peer{source}))
	require.NotZero(t, r.replayPause.disabledUntil, "the copy received data and was discarded")
	require.Zero(t, r.replayPause.firstProgressAt)
}

func TestCheckpointGoesOnlyToARequesterThatReadsItsFormat(t *testing.T) {
	require.NoError(t, checkFormatIsReadable(1, ""))
	require.NoError(t, checkFormatIsReadable(2, "2"))
	require.ErrorContains(t, checkFormatIsReadable(2, ""), "format version 2")
	require.Error(t, checkFormatIsReadable(1, "x"))
}

func TestRefusedRequestCreatesNoCheckpoint(t *testing.T) {
	var mkdirFailure errorfs.Toggle
	mkdirFailure.Injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll {
			return errorfs.ErrInjected
		}
		return nil
	})
	files := errorfs.Wrap(vfs.NewMem(), &mkdirFailure)
	opened, err := index.Open(index.Options{FS: files, Directory: indexDirectory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer opened.Close()
	s := &service{environment: &node.Environment{FS: files}}
	s.replica.Store(&replica{index: opened})

	mkdirFailure.On()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, checkpointPath+"?max_format=0", nil)
	require.ErrorContains(t, s.serveCheckpoint(httptest.NewRecorder(), request), "format version 1")
}
