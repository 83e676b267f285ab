package indexer

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestDiscardedCopyDoesNotCountTowardALaterFailure(t *testing.T) {
	files, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	require.NoError(t, files.MkdirAll("outgoing", 0o700))
	source := &peer{position: minCopyLag}
	sender := calltest.StartNode(t)
	transport.HandleCall(sender.Calls, protocol.ReadIndexCheckpoint, auth.Node,
		func(context.Context, *protocol.CheckpointChunkRequest) (*protocol.CheckpointChunk, error) {
			source.position = 0 // as if the replay had overtaken the copy
			var archive bytes.Buffer
			err := index.SendCheckpoint(files, "outgoing", &archive)
			return &protocol.CheckpointChunk{Data: archive.Bytes()}, err
		})
	dialer := calltest.NewDialer(t, cluster.Indexer, sender)
	views := dialer.Views
	source.Node = views.Get().Nodes[0]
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
	require.NoError(t, checkFormatIsReadable(1, 1))
	require.NoError(t, checkFormatIsReadable(2, 2))
	require.ErrorContains(t, checkFormatIsReadable(2, 1), "format version 2")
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
	r := &replica{service: s, index: opened}

	mkdirFailure.On()
	require.ErrorContains(t, r.startTransfer(t.Context(), &protocol.CheckpointChunkRequest{}), "format version 1")
	require.Nil(t, s.outgoing.Load())
}
