package node

import (
	"sync"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxReportedRevocationCount keeps a heartbeat small. The further IDs follow once the view has these.
const maxReportedRevocationCount = 500

// Heartbeats counts the heartbeats to each sequencer since its last message.
// It is safe for concurrent use, and does no I/O of its own, so the simulator runs it too.
type Heartbeats struct {
	Witness Witness
	// RecordedRevocations starts as the token IDs that the host records as revoked. Send removes those that the view has.
	RecordedRevocations []string

	mutex  sync.Mutex
	counts map[cluster.NodeID]uint32
	// senders are the nodes from which this boot has a message.
	senders map[cluster.NodeID]bool
	// reported is the state in the last heartbeat, and skippedCount the number of calls to Send since then.
	reported     urgentState
	skippedCount int
}

// urgentState is the part of a heartbeat whose change does not wait for the stride.
type urgentState struct {
	boot                            protocol.BootID
	viewVersion                     uint64
	isReady, isStopping, isDiskFull bool
}

// Send is called at each HeartbeatInterval. It sends a heartbeat to each sequencer of view
// once in the view's control stride, and whenever the urgentState has changed.
func (h *Heartbeats) Send(sender protocol.Sender, view *cluster.View, boot protocol.BootID, health cluster.Health) {
	// A status without problems must not precede a leader's confirmation of a copy, or the commit of a restore.
	if health.Ready && h.Witness.GetRecord().isCopied() {
		health.Ready, health.Detail = false, unconfirmedCopyDetail
	}
	if !h.advanceStride(view.ComputeControlStride(), urgentState{boot, view.Version, health.Ready, health.Stopping, health.DiskFull}) {
		return
	}
	report, revocations := h.Witness.buildReport(view.HistoryID), h.listMissingRevocations(view)
	for _, sequencer := range view.ListNodes(cluster.Sequencer) {
		sender.Send(protocol.AddressOf(sequencer), &protocol.Heartbeat{
			Boot: boot, ViewVersion: view.Version, Health: health, UnacknowledgedCount: h.countHeartbeat(sequencer),
			Witness: report, RecordedRevocations: revocations,
		})
	}
}

func (h *Heartbeats) listMissingRevocations(view *cluster.View) []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.RecordedRevocations) > 0 {
		h.RecordedRevocations = view.ListUnrevokedTokens(h.RecordedRevocations)
	}
	return h.RecordedRevocations[:min(len(h.RecordedRevocations), maxReportedRevocationCount)]
}

// advanceStride reports whether a heartbeat is due.
func (h *Heartbeats) advanceStride(stride int, current urgentState) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.skippedCount++; h.skippedCount < stride && current == h.reported {
		return false
	}
	h.reported, h.skippedCount = current, 0
	return true
}

// countHeartbeat returns the count, including the new heartbeat.
func (h *Heartbeats) countHeartbeat(sequencer cluster.NodeID) uint32 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.counts == nil {
		h.counts = map[cluster.NodeID]uint32{}
	}
	h.counts[sequencer] = min(h.counts[sequencer]+1, protocol.MaxUnacknowledgedCount)
	return h.counts[sequencer]
}

// RecordMessage counts any message as an acknowledgement, because an AcknowledgeHeartbeat may wait behind a backlog of cuts.
func (h *Heartbeats) RecordMessage(sender cluster.NodeID) {
	if sender == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.counts, sender)
	if h.senders == nil {
		h.senders = map[cluster.NodeID]bool{}
	}
	h.senders[sender] = true
}

func (h *Heartbeats) hasReceivedFrom(sender cluster.NodeID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.senders[sender]
}

// AreAcknowledged reports whether a majority of the voters of view respond. If not, view may be outdated.
func (h *Heartbeats) AreAcknowledged(view *cluster.View) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return view.HasVoterMajority(func(voter cluster.NodeID) bool { return h.counts[voter] < protocol.MaxUnacknowledgedCount })
}
