// Package liveness tracks the nodes' health from their heartbeats.
package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Nodes send a heartbeat every 200 ms, times the view's heartbeat multiplier. The timeouts that count
// heartbeats pass through ScaleTimeout. No decision that follows from a timeout can reorder or lose a record.
const (
	// SuspectTimeout of silence makes placement prefer other shards.
	SuspectTimeout = 500 * time.Millisecond
	// DownTimeout of silence makes a node down.
	DownTimeout = 1500 * time.Millisecond
	// LongDownTimeout of silence, in a node that is down, makes the leader recover its open segments, or count it as a lost resolver.
	LongDownTimeout = 10 * time.Second
	// completeTimeout is how long a log server counts as complete after it last
	// reported so. Under load it is often a few records behind its peers.
	completeTimeout = time.Second
	// A node is in a crash loop once it has had minCrashCount boots in a row, each shorter than LongDownTimeout.
	minCrashCount = 3
	// maxRestartGap between two of those boots admits the longest delay of a supervisor. After a longer one, the node flaps.
	maxRestartGap = 15 * time.Second
	// indexerLagTimeout is how far an indexer may lag before the status says so.
	indexerLagTimeout = 3 * time.Second
)

// Tracker is what this sequencer has heard from the nodes. Every sequencer
// keeps it, so that a new leader can place segments at once.
type Tracker struct {
	self    cluster.NodeID
	getTime func() time.Duration
	// isSelfReady replaces this node's own heartbeats, which may be late.
	isSelfReady func() bool

	peers map[cluster.NodeID]*Peer
	// heartbeatMultiplier is the view's as of lastTick, which also detects pauses of this process.
	heartbeatMultiplier int
	lastTick            time.Duration
	// oldPosition was the head between one and two indexerLagTimeouts ago.
	oldPosition, sampledPosition uint64
	sampledAt                    time.Duration
}

// NewTracker returns the tracker of the sequencer self.
func NewTracker(self cluster.NodeID, getTime func() time.Duration, isSelfReady func() bool) *Tracker {
	return &Tracker{self: self, getTime: getTime, isSelfReady: isSelfReady, peers: map[cluster.NodeID]*Peer{}, heartbeatMultiplier: 1}
}

// ScaleTimeout stretches a timeout that counts heartbeats.
func (t *Tracker) ScaleTimeout(base time.Duration) time.Duration {
	return base * time.Duration(t.heartbeatMultiplier)
}

// ListPeers returns, in ascending order, the nodes that GetPeer has been asked for.
func (t *Tracker) ListPeers() []cluster.NodeID { return slices.Sorted(maps.Keys(t.peers)) }

// IsLagging reports whether position was behind the head more than indexerLagTimeout ago.
func (t *Tracker) IsLagging(position uint64) bool { return position < t.oldPosition }

// ResetPositions forgets the heads of a history that has ended.
func (t *Tracker) ResetPositions() { t.oldPosition, t.sampledPosition = 0, 0 }

// Peer is what the heartbeats of one node have said.
type Peer struct {
	tracker *Tracker
	// Boot is 0 before the first heartbeat.
	Boot   protocol.BootID
	Health cluster.Health
	Report protocol.WitnessReport
	// LastRejoin is the query that a rejoining sequencer sent last, and FencedRejoin the one with the highest fence term.
	LastRejoin, FencedRejoin protocol.QueryGate
	// LastSeen is the time of the last heartbeat, or that at which tracking began.
	LastSeen       time.Duration
	IsDisconnected bool
	// IsUnacknowledged means that the node does not receive this sequencer's messages.
	IsUnacknowledged bool
	ViewVersion      uint64
	// unacknowledgedCount is that of the last heartbeat. HasReceivedMessage means that the node has reset it in this boot.
	unacknowledgedCount uint32
	HasReceivedMessage  bool
	// healthySince is the start of the current run of healthy heartbeats of one boot.
	healthySince time.Duration
	// bootSeenAt is the time of this boot's first heartbeat.
	// The last shortBootCount boots were short, and the first began at shortBootsSince.
	bootSeenAt, shortBootsSince time.Duration
	shortBootCount              int
	// FailureCause is from the node's last protocol.FailureReport. It is dropped when the node is healthy again.
	FailureCause string
	duplicateState
	// DiskUnusableSince is valid while Health.DiskUnusable is set, and DiskFullSince while Health.DiskNearlyFull is.
	DiskUnusableSince, DiskFullSince time.Duration
	// CompleteUntil is the time until which a log server counts as holding all of its shard's records.
	CompleteUntil time.Duration
	// joinVersion is the view that made a log server a shard member. What it
	// reports under an older view says nothing about that shard.
	joinVersion uint64
	// JobFailedAt is when an upload for a checkpoint last failed or timed out on the node, or 0 after a success.
	JobFailedAt time.Duration
}

// GetPeer starts to track an unknown node, whose silence counts from then.
func (t *Tracker) GetPeer(id cluster.NodeID) *Peer {
	found := t.peers[id]
	if found == nil {
		found = &Peer{tracker: t, LastSeen: t.getTime()}
		t.peers[id] = found
	}
	return found
}

// RecordHeartbeat returns false for a heartbeat that must be ignored.
func (t *Tracker) RecordHeartbeat(from cluster.NodeID, heartbeat *protocol.Heartbeat) bool {
	sender, now := t.GetPeer(from), t.getTime()
	if !sender.admitHeartbeat(now, heartbeat) {
		return false
	}
	sender.trackContinuity(now, heartbeat)
	isInformed := heartbeat.ViewVersion >= sender.joinVersion
	if sender.Boot != heartbeat.Boot || heartbeat.Health.Backfilling {
		sender.CompleteUntil = 0
	}
	if isInformed && !heartbeat.Health.Backfilling && heartbeat.Health.UnderReplicatedSegments == 0 {
		sender.CompleteUntil = now + t.ScaleTimeout(completeTimeout)
	}
	if !sender.Health.DiskUnusable {
		sender.DiskUnusableSince = now
	}
	if !sender.Health.DiskNearlyFull {
		sender.DiskFullSince = now
	}
	sender.Boot, sender.Health, sender.LastSeen, sender.IsDisconnected = heartbeat.Boot, heartbeat.Health, now, false
	sender.ViewVersion, sender.IsUnacknowledged = heartbeat.ViewVersion, heartbeat.UnacknowledgedCount >= protocol.MaxUnacknowledgedCount
	sender.Report = heartbeat.Witness
	return true
}

// trackContinuity compares heartbeat with the previous one, which p still describes.
func (p *Peer) trackContinuity(now time.Duration, heartbeat *protocol.Heartbeat) {
	isSameBoot, count := p.Boot == heartbeat.Boot, heartbeat.UnacknowledgedCount
	if !isSameBoot || !p.IsHealthy(now) {
		p.healthySince = now
	}
	if !isSameBoot {
		if p.bootSeenAt = now; p.shortBootCount == 0 || now-p.LastSeen > maxRestartGap {
			p.shortBootsSince, p.shortBootCount = now, 0
		}
		p.shortBootCount++
	} else if now-p.bootSeenAt >= LongDownTimeout {
		p.shortBootCount = 0
	}
	if heartbeat.Health.Ready {
		p.FailureCause = ""
	}
	p.HasReceivedMessage = isSameBoot && count < protocol.MaxUnacknowledgedCount && (p.HasReceivedMessage || count <= p.unacknowledgedCount)
	p.unacknowledgedCount = count
}

// TrackShardMembers resets the completeness of log servers that joined a shard after previous.
func (t *Tracker) TrackShardMembers(previous, view *cluster.View) {
	for _, shard := range view.Shards {
		before, _ := previous.FindShard(shard.ID)
		for _, member := range shard.Members {
			if !slices.Contains(before.Members[:], member) {
				joined := t.GetPeer(member)
				joined.joinVersion, joined.CompleteUntil = view.Version, 0
			}
		}
	}
}

// Tick takes the process's newest view, and the last applied position.
func (t *Tracker) Tick(view *cluster.View, head uint64) {
	now := t.getTime()
	t.heartbeatMultiplier = view.ComputeControlStride()
	// While this process was paused it could not hear anyone.
	if now-t.lastTick > SuspectTimeout {
		for _, tracked := range t.peers {
			tracked.LastSeen = min(tracked.LastSeen+now-t.lastTick, now)
			tracked.shortBootsSince = min(tracked.shortBootsSince+now-t.lastTick, now)
		}
	}
	t.lastTick = now
	if now-t.sampledAt >= max(indexerLagTimeout, t.ScaleTimeout(SuspectTimeout)) {
		t.oldPosition, t.sampledPosition, t.sampledAt = t.sampledPosition, head, now
	}
}

// GetUptime returns the length of the last run of healthy heartbeats of one boot.
func (p *Peer) GetUptime() time.Duration { return p.LastSeen - p.healthySince }

// GetFailureStart returns, for a node that is down, the time of its last heartbeat or else the start of its crash loop.
func (p *Peer) GetFailureStart() time.Duration {
	if p.shortBootCount >= minCrashCount {
		return p.shortBootsSince
	}
	return p.LastSeen
}

// IsSilent reports whether the last heartbeat is older than the scaled baseTimeout.
func (p *Peer) IsSilent(now, baseTimeout time.Duration) bool {
	return now-p.LastSeen >= p.tracker.ScaleTimeout(baseTimeout)
}

// IsUnknown reports that the node has had too little time to send its first heartbeat.
func (p *Peer) IsUnknown(now time.Duration) bool { return p.Boot == 0 && !p.IsSilent(now, DownTimeout) }

// IsUp reports whether a heartbeat has arrived within DownTimeout.
func (p *Peer) IsUp(now time.Duration) bool { return p.Boot != 0 && !p.IsSilent(now, DownTimeout) }

// IsHealthy reports whether the node is up, ready and not stopping.
func (p *Peer) IsHealthy(now time.Duration) bool {
	return p.IsUp(now) && p.Health.Ready && !p.Health.Stopping
}

// IsUsable reports whether a log server would acknowledge a new segment.
func (p *Peer) IsUsable(now time.Duration) bool { return p.IsHealthy(now) && !p.Health.DiskFull }

// IsSuspect reports whether the node's connection broke, or its heartbeat is late.
func (p *Peer) IsSuspect(now time.Duration) bool {
	return p.IsDisconnected || p.IsSilent(now, SuspectTimeout)
}

// HasRestarted reports whether the node has restarted since it was recorded as replica.
func (p *Peer) HasRestarted(replica protocol.Replica) bool {
	return replica.Boot != 0 && p.Boot != 0 && p.Boot != replica.Boot
}

// IsDown is false for a node that has had too little time to send its first heartbeat.
func (t *Tracker) IsDown(id cluster.NodeID) bool {
	return id != t.self && t.GetPeer(id).IsSilent(t.getTime(), DownTimeout)
}

// IsResponsive reports whether a node is healthy, with no sign of a failure since its last heartbeat.
func (t *Tracker) IsResponsive(id cluster.NodeID) bool {
	if id == t.self {
		return t.isSelfReady()
	}
	return t.GetPeer(id).IsHealthy(t.getTime()) && !t.GetPeer(id).IsSuspect(t.getTime())
}

// CanTakeOver reports whether a node may count as the successor of one that is being removed.
func (t *Tracker) CanTakeOver(id cluster.NodeID) bool {
	return t.IsResponsive(id) && t.IsReachable(id) && !t.GetPeer(id).IsDuplicated(t.getTime())
}

// IsComplete reports whether a log server runs, and has recently reported that it holds its shard's committed records.
func (t *Tracker) IsComplete(member cluster.NodeID) bool {
	return t.IsResponsive(member) && t.getTime() < t.GetPeer(member).CompleteUntil
}

// HasSpaceFor is also true for a log server that has not reported its space.
func (p *Peer) HasSpaceFor(recordBytes uint64) bool {
	return p.Health.MaxRecordBytes == 0 || recordBytes <= p.Health.MaxRecordBytes
}
