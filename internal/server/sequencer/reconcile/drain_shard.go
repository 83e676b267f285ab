package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// A draining log server is removed once the sweep has closed the shard's segments through
// Drain.LastSegment, and all three members have proved that they hold them.

const proofWait = "prove that it holds the shard's records"

func (d *Drainer) listOpenSegments(drain cluster.Drain) (open []*state.Segment) {
	for _, live := range d.State.LiveSegments {
		if !live.Closed && live.Shard == drain.Shard && live.ID <= drain.LastSegment {
			open = append(open, live)
		}
	}
	return open
}

func (d *Drainer) requestProofs(drain cluster.Drain) {
	if len(d.listOpenSegments(drain)) > 0 {
		return
	}
	round := d.getProofRound(drain.Node)
	if d.Now >= round.deadline {
		round.nonce, round.deadline = d.Random.Uint64(), d.Now+ProofTimeout
	}
	request := &protocol.RequestProof{Nonce: round.nonce, Shard: drain.Shard, LastSegment: drain.LastSegment}
	shard, _ := d.State.View.FindShard(drain.Shard)
	for _, server := range append(shard.Members[:], drain.Node) {
		d.Sender.Send(protocol.AddressOf(server), request)
	}
}

func (d *Drainer) handleProof(from cluster.NodeID, proof *protocol.Proof) {
	for _, round := range d.proofRounds {
		if round.nonce == proof.Nonce {
			round.proofs[from] = proof
		}
	}
}

func (d *Drainer) describeShardWait(drain cluster.Drain) string {
	if open := d.listOpenSegments(drain); len(open) > 0 {
		return d.describeOpenSegments(open)
	}
	var waits, renewals []string
	shard, _ := d.State.View.FindShard(drain.Shard)
	for _, member := range shard.Members {
		switch wait := d.describeProofWait(drain, member); {
		case wait == proofWait && d.getProofRound(drain.Node).proofs[member] != nil:
			renewals = append(renewals, d.GetNodeName(member)+" to "+wait)
		case wait != "":
			waits = append(waits, d.GetNodeName(member)+" to "+wait)
		}
	}
	// Each round renews the proofs. That must not change the text of a stalled drain, because a change counts as progress.
	if len(waits) == 0 {
		return cmp.Or(d.describeLossWait(drain, shard.Members[:]), strings.Join(renewals, cluster.WaitSeparator))
	}
	return strings.Join(waits, cluster.WaitSeparator)
}

func (d *Drainer) describeOpenSegments(open []*state.Segment) string {
	wait := fmt.Sprintf("%d open segments to be closed", len(open))
	if index := slices.IndexFunc(open, func(live *state.Segment) bool { return !d.recoverer.IsRecoverable(live) }); index >= 0 {
		wait += ", which needs " + d.FormatNodeNames(d.recoverer.ListDownReplicas(open[index]))
	}
	return wait
}

// describeProofWait returns "" if member has a complete proof in the current round and boot.
// An incomplete proof of an earlier round still shows the progress.
func (d *Drainer) describeProofWait(drain cluster.Drain, member cluster.NodeID) string {
	round := d.getProofRound(drain.Node)
	switch proof := round.proofs[member]; {
	case !d.Peers.IsResponsive(member):
		return "be ready"
	case d.Peers.GetPeer(member).IsDuplicated(d.Now):
		return "run as only one process"
	case proof == nil || proof.Boot != d.Peers.GetPeer(member).Boot:
	case !proof.IsComplete(drain.LastSegment):
		return fmt.Sprintf("copy %d records of %d segments (checked through segment %d of %d)",
			proof.MissingRecords, proof.IncompleteSegments, proof.ListedThrough, drain.LastSegment)
	case proof.Nonce == round.nonce && d.Now < round.deadline:
		return ""
	}
	return proofWait
}

const lossConsentWait = "to be removed with --force --accept-data-loss"

// describeLossWait returns "" if a drain may leave out the records that the proofs of members, which must all exist, list as lost.
// The mark alone does not suffice, because a holder may have returned: every server must lack the same uncut ends.
// And the draining one must hold no other uncut record of those segments, because its copy may be the last.
func (d *Drainer) describeLossWait(drain cluster.Drain, members []cluster.NodeID) string {
	round := d.getProofRound(drain.Node)
	lost := round.proofs[members[0]].Lost
	isDifferent := func(server cluster.NodeID) bool { return !slices.Equal(round.proofs[server].Lost, lost) }
	isOutdated := func(cut protocol.SegmentTail) bool {
		live := d.State.Segments[cut.Segment]
		return live == nil || cuts.GetProposedCut(live) != cut.Tail
	}
	switch proof := round.proofs[drain.Node]; {
	case slices.ContainsFunc(members, isDifferent) || slices.ContainsFunc(lost, isOutdated):
		return "the members to copy lost saves that have returned"
	case len(lost) == 0:
	case d.Peers.IsDown(drain.Node):
		return d.GetNodeName(drain.Node) + " to start, because it may hold the lost saves, or " + lossConsentWait
	case proof == nil || proof.Nonce != round.nonce || proof.Boot != d.Peers.GetPeer(drain.Node).Boot || isDifferent(drain.Node):
		return d.GetNodeName(drain.Node) + " to supply the lost saves, or to prove that it lacks them"
	case proof.UncutRecords > 0:
		return fmt.Sprintf("%s, which holds %d unpublished saves of blocked agents, to be stopped and %s",
			d.GetNodeName(drain.Node), proof.UncutRecords, lossConsentWait)
	}
	return ""
}
