package gateway

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/saver"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestIdleWriterIsEvictedAndItsEpochContinues(t *testing.T) {
	const writerLimit = 2
	c, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "1"), testcluster.NewContext(t)
	dialer := c.Connect(c.Token)
	environment := &node.Environment{Self: cluster.Node{ID: c.GetNode("gateway-1").GetID()}, Dialer: dialer, ClientDialer: dialer, Metrics: prometheus.NewRegistry()}
	s := newSaveService(environment, reader.New(dialer))
	defer s.saver.Close()
	s.writers.Resize(writerLimit)
	openAgent := func(name string) {
		_, err := s.openAgent(ctx, name)
		require.NoError(t, err)
	}
	saveFile := func(agent string, sequence uint64) change.Receipt {
		receipt, err := s.routeSave(ctx, &saveCall{
			changeTarget: changeTarget{agent: agent, sequence: sequence, waitsForOutcome: true}, epoch: 1, body: new(requestBody),
			request: saver.Request{Files: []saver.File{{Kind: change.Put, Path: fmt.Sprintf("%s/%d", agent, sequence)}}},
		})
		require.NoError(t, err)
		require.Equal(t, change.StatusApplied, receipt.Status)
		return receipt
	}
	requireWriters := func(expected ...string) {
		t.Helper()
		require.ElementsMatch(t, expected, s.writers.Keys())
		testcluster.WaitUntil(t, func() error {
			if writerCount, _ := s.saver.GetUsage(); writerCount != writerLimit {
				return fmt.Errorf("the saver has %d writers, expected %d", writerCount, writerLimit)
			}
			return nil
		})
	}

	openAgent("active")
	openAgent("idle")
	original := saveFile("idle", 1)
	for sequence := range uint64(recencyInterval) {
		saveFile("active", sequence+1)
	}
	openAgent("new")
	requireWriters("active", "new")
	require.Nil(t, s.saver.FindAgent("idle"))

	require.Equal(t, original, saveFile("idle", 1), "a retry finds the change of the evicted writer")
	require.EqualValues(t, recencyInterval+2, saveFile("idle", 2).Position)
	require.Nil(t, s.saver.FindAgent("active"))
	require.EqualValues(t, recencyInterval+3, saveFile("active", recencyInterval+1).Position)
}
