package sequencing

import (
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

// makePrefix takes one letter for each record.
func makePrefix(records string) protocol.Prefix {
	return protocol.Prefix{Last: uint64(len(records)), Hash: change.RunningHash(crc32.ChecksumIEEE([]byte(records)))}
}

// serveSeals lets the servers in records respond to every seal for duration. They fill from each other.
func (h *harness) serveSeals(records map[cluster.NodeID]string, duration time.Duration) {
	for end := h.now + duration; h.now < end; h.advanceTime(TickInterval) {
		for _, server := range []cluster.NodeID{serverA, serverB, serverC} {
			if _, isUp := records[server]; isUp {
				h.serveSealsOf(server, records)
			}
		}
	}
}

func (h *harness) serveSealsOf(server cluster.NodeID, records map[cluster.NodeID]string) {
	for _, seal := range h.takeSeals(server) {
		for _, other := range records {
			if makePrefix(other) == seal.Fill && strings.HasPrefix(other, records[server]) {
				records[server] = other
			}
		}
		tail := makePrefix(records[server])
		sealed := &protocol.Sealed{
			Segment: seal.Segment.ID, Attempt: seal.Attempt, Boot: h.heartbeats[server].Boot, Tail: tail.Last, Hash: tail.Hash,
		}
		for _, probe := range seal.Probes {
			sealed.Probed = append(sealed.Probed, makePrefix(records[server][:min(probe, tail.Last)]))
		}
		h.sendToLeader(protocol.AddressOf(server), sealed)
	}
}

func (h *harness) requireEnd(records string) {
	h.t.Helper()
	closed := h.waitForLeader().env.State.Segments[1]
	require.True(h.t, closed.Closed)
	require.Equal(h.t, makePrefix(records), closed.GetCommitted())
}

func TestRecoveryKeepsEveryPrefixThatTwoReplicasMayShare(t *testing.T) {
	for _, testCase := range []struct{ a, b, c, expected string }{
		{"abcdeXY", "abcdefg", "abcdefg", "abcdefg"},
		{"abcdeXYZW", "abcdef", "abcdefg", "abcdefg"},
		{"abcdeX", "abcdeYY", "abZZZZZZ", "abcde"},
		{"aX", "aY", "aZ", "a"},
		{"abX", "abY", "", "ab"},
	} {
		h, _ := fenceWriter(t)
		records := map[cluster.NodeID]string{serverA: testCase.a, serverB: testCase.b}
		h.serveSeals(records, 3*segments.FillTimeout)
		require.False(t, h.getLastSegment().Closed, "the third replica may share either continuation")
		require.Contains(t, h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 2}).Waiting, "logserver-3")

		records[serverC] = testCase.c
		h.serveSeals(records, 3*segments.FillTimeout)
		h.requireEnd(testCase.expected)
	}
}

func TestRecoveryOfReplicasThatAgreeNeedsOnlyTwo(t *testing.T) {
	h, _ := fenceWriter(t)
	h.serveSeals(map[cluster.NodeID]string{serverA: "abc", serverB: "abcde"}, segments.FillTimeout)
	h.requireEnd("abcde")
}

func TestAmbiguousRecoveryDoesNotWaitForADeadServerThatDrains(t *testing.T) {
	h, _ := fenceWriter(t)
	h.addNode("logserver-9", func(node *cluster.Node) { node.Spare = true })
	h.stopNode(serverC)
	records := map[cluster.NodeID]string{serverA: "aX", serverB: "aY"}
	h.serveSeals(records, 2*liveness.LongDownTimeout)
	require.False(t, h.getLastSegment().Closed)

	require.NoError(t, h.removeNode("logserver-3"))
	h.serveSeals(records, 3*segments.FillTimeout)
	h.requireEnd("a")
}

func TestSignaturesOfDifferentRecordsProveNoEnd(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	signed := signEnd(opened, 5)
	signed[1] = protocol.NewTailSigner(testGrantKey, opened.Replicas[1]).SignTail(opened.ID, 5, 1)
	edited := signed
	edited[0].Hash = 1
	for _, acknowledgements := range []protocol.Acknowledgements{signed, edited} {
		release := &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: 5, Acknowledgements: acknowledgements}
		h.sendToLeader(clientAddress, release)
		require.False(t, h.getLastSegment().Closed)
	}
}
