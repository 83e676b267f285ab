package segments

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxAvoidCount bounds the work and memory that one request can cause.
	maxAvoidCount = 512
)

// Placer chooses the shard of each new segment.
type Placer struct {
	*controller.Term
	// placedCounts counts, by shard, the segments that are proposed and not yet applied.
	placedCounts map[cluster.ShardID]int
	weights      shardWeights
	// blockingDisks are the nodes whose full disks prevent every new segment, as of the last tick.
	blockingDisks []cluster.NodeID
}

// placement is a shard as a candidate for a new segment.
type placement struct {
	shard    cluster.ShardID
	replicas [cluster.ReplicaCount]protocol.Replica
	// trustedCount counts the usable replicas that nobody suspects.
	trustedCount int
	// load is the weighted count of the open segments.
	load int
}

// choosePlacement returns the least loaded of the shards with the most trusted
// replicas. Suspicion is only a preference: a shard is a candidate if a quorum is usable, and has space for recordBytes.
func (p *Placer) choosePlacement(avoided []cluster.NodeID, recordBytes uint64) (best placement, found bool) {
	if len(p.blockingDisks) > 0 {
		return best, false
	}
	for _, shard := range p.State.View.Shards {
		candidate := placement{shard: shard.ID, load: p.computeLoad(shard.ID)}
		if best.trustedCount == cluster.ReplicaCount && candidate.load >= best.load {
			continue
		}
		if !p.rateCandidate(&candidate, shard, avoided, recordBytes) {
			continue
		}
		if !found || candidate.trustedCount > best.trustedCount ||
			candidate.trustedCount == best.trustedCount && candidate.load < best.load {
			best, found = candidate, true
		}
	}
	return best, found
}

func (p *Placer) computeLoad(shard cluster.ShardID) int {
	return p.weights.weighCount(shard, p.State.OpenCounts[shard]+p.placedCounts[shard])
}

// rateCandidate is fillReplicas, and also sets trustedCount.
func (p *Placer) rateCandidate(candidate *placement, shard cluster.Shard, avoided []cluster.NodeID, recordBytes uint64) bool {
	if !p.fillReplicas(candidate, shard, recordBytes) {
		return false
	}
	withoutSpace := slices.DeleteFunc(shard.Members[:], func(id cluster.NodeID) bool { return p.Peers.GetPeer(id).HasSpaceFor(recordBytes) })
	candidate.trustedCount = p.countTrustedReplicas(&candidate.replicas, append(withoutSpace, avoided...))
	return true
}

// fillReplicas reports whether the shard can take a segment. It waits for a
// member's first heartbeat, so that a starting cluster opens no degraded segments.
func (p *Placer) fillReplicas(candidate *placement, shard cluster.Shard, recordBytes uint64) bool {
	usableCount := 0
	for index, member := range shard.Members {
		candidate.replicas[index].Node = member
		server := p.Peers.GetPeer(member)
		if server.IsUnknown(p.Now) {
			return false
		}
		if server.IsUsable(p.Now) {
			candidate.replicas[index].Boot = server.Boot
			if server.HasSpaceFor(recordBytes) {
				usableCount++
			}
		}
	}
	return usableCount >= cluster.Quorum
}

func (p *Placer) countTrustedReplicas(replicas *[cluster.ReplicaCount]protocol.Replica, avoided []cluster.NodeID) (count int) {
	for _, replica := range replicas {
		server := p.Peers.GetPeer(replica.Node)
		if server.IsUsable(p.Now) && server.Boot == replica.Boot && !server.IsSuspect(p.Now) &&
			!slices.Contains(avoided, replica.Node) && !p.State.IsRemoved(replica.Node) && !p.State.View.IsDraining(replica.Node) {
			count++
		}
	}
	return count
}

// TruncateNodeLists returns a writer's request with at most maxAvoidCount nodes in each list.
func TruncateNodeLists(request protocol.Message) protocol.Message {
	truncateList := func(ids []cluster.NodeID) []cluster.NodeID { return slices.Clone(ids[:min(len(ids), maxAvoidCount)]) }
	switch request := request.(type) {
	case *protocol.OpenSegment:
		truncated := *request
		truncated.Avoid = truncateList(request.Avoid)
		return &truncated
	case *protocol.ProbeRoll:
		truncated := *request
		truncated.Avoid, truncated.Refused = truncateList(request.Avoid), truncateList(request.Refused)
		return &truncated
	}
	return request
}

// filterAvoidList drops the servers that the writer knew in an earlier boot
// than their current one: what it saw of them in current is out of date.
func (p *Placer) filterAvoidList(avoided []cluster.NodeID, current *state.Segment) []cluster.NodeID {
	if current == nil {
		return avoided
	}
	return slices.DeleteFunc(slices.Clone(avoided), func(id cluster.NodeID) bool {
		index := current.FindReplica(id)
		return index >= 0 && current.Replicas[index].Boot != p.Peers.GetPeer(id).Boot
	})
}

// requestSpace makes the log servers trim for a record that fits on no shard, and which they therefore do not receive.
func (p *Placer) requestSpace(recordBytes uint64) {
	for _, id := range p.State.View.ListNodes(cluster.LogServer) {
		if server := p.Peers.GetPeer(id); server.IsUsable(p.Now) && !server.HasSpaceFor(recordBytes) {
			p.Sender.Send(protocol.AddressOf(id), &protocol.RequestSpace{RecordBytes: recordBytes})
		}
	}
}

func (p *Placer) describeMissingPlacement(recordBytes uint64) string {
	if len(p.blockingDisks) > 0 {
		return "checkpoints are stalled, and these disks are nearly full: " + p.FormatNodeNames(p.blockingDisks)
	}
	var unusable, withoutSpace []cluster.NodeID
	for _, shard := range p.State.View.Shards {
		for _, member := range shard.Members {
			if !p.Peers.GetPeer(member).IsUsable(p.Now) {
				unusable = append(unusable, member)
			} else if !p.Peers.GetPeer(member).HasSpaceFor(recordBytes) {
				withoutSpace = append(withoutSpace, member)
			}
		}
	}
	cause := "no shard has two usable log servers"
	if len(unusable) > 0 {
		cause += "; down, stopping or full: " + p.FormatNodeNames(unusable)
	}
	if len(withoutSpace) > 0 {
		cause += fmt.Sprintf("; too full for a change of %.1f MiB: %s", float64(recordBytes)/(1<<20), p.FormatNodeNames(withoutSpace))
	}
	return cause
}

// isOutOfSpace reports whether full disks alone prevent every new segment.
func (p *Placer) isOutOfSpace() bool {
	return len(p.blockingDisks) > 0 || !slices.ContainsFunc(p.State.View.Shards, func(shard cluster.Shard) bool {
		isFull := func(member cluster.NodeID) bool { return p.Peers.GetPeer(member).Health.DiskFull }
		return len(slices.DeleteFunc(shard.Members[:], isFull)) >= cluster.Quorum
	})
}
