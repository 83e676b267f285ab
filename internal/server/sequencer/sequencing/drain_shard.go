package sequencing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A draining log server is removed once the sweep has closed the shard's segments through
// Drain.LastSegment, and all three members have proved that they hold them.

const proofWait = "prove that it holds the shard's records"

func (l *leader) listOpenSegments(drain cluster.Drain) (open []*segment) {
	for _, live := range l.state.liveSegments {
		if !live.Closed && live.Shard == drain.Shard && live.ID <= drain.LastSegment {
			open = append(open, live)
		}
	}
	return open
}

func (l *leader) requestProofs(drain cluster.Drain) {
	if len(l.listOpenSegments(drain)) > 0 {
		return
	}
	round := l.getProofRound(drain.Node)
	if l.now >= round.deadline {
		round.nonce, round.deadline = l.config.Random.Uint64(), l.now+proofTimeout
	}
	request := &protocol.RequestProof{Nonce: round.nonce, Shard: drain.Shard, LastSegment: drain.LastSegment}
	shard, _ := l.state.view.FindShard(drain.Shard)
	for _, server := range append(shard.Members[:], drain.Node) {
		l.config.Sender.Send(protocol.AddressOf(server), request)
	}
}

func (l *leader) handleProof(from cluster.NodeID, proof *protocol.Proof) {
	l.handleVerificationProof(from, proof)
	for _, round := range l.proofRounds {
		if round.nonce == proof.Nonce {
			round.proofs[from] = proof
		}
	}
}

func (l *leader) describeShardWait(drain cluster.Drain) string {
	if open := l.listOpenSegments(drain); len(open) > 0 {
		return l.describeOpenSegments(open)
	}
	var waits, renewals []string
	shard, _ := l.state.view.FindShard(drain.Shard)
	for _, member := range shard.Members {
		switch wait := l.describeProofWait(drain, member); {
		case wait == proofWait && l.getProofRound(drain.Node).proofs[member] != nil:
			renewals = append(renewals, l.getNodeName(member)+" to "+wait)
		case wait != "":
			waits = append(waits, l.getNodeName(member)+" to "+wait)
		}
	}
	// Each round renews the proofs. That must not change the text of a stalled drain, because a change counts as progress.
	if len(waits) == 0 {
		return cmp.Or(l.describeLossWait(drain, shard.Members[:]), strings.Join(renewals, cluster.WaitSeparator))
	}
	return strings.Join(waits, cluster.WaitSeparator)
}

func (l *leader) describeOpenSegments(open []*segment) string {
	wait := fmt.Sprintf("%d open segments to be closed", len(open))
	if index := slices.IndexFunc(open, func(live *segment) bool { return !l.assessSegment(live).isRecoverable }); index >= 0 {
		wait += ", which needs " + l.formatNodeNames(l.listDownReplicas(open[index]))
	}
	return wait
}

// describeProofWait returns "" if member has a complete proof in the current round and boot.
// An incomplete proof of an earlier round still shows the progress.
func (l *leader) describeProofWait(drain cluster.Drain, member cluster.NodeID) string {
	round := l.getProofRound(drain.Node)
	switch proof := round.proofs[member]; {
	case !l.isResponsive(member):
		return "be ready"
	case l.getPeer(member).isDuplicated(l.now):
		return "run as only one process"
	case proof == nil || proof.Boot != l.getPeer(member).boot:
	case !proof.IsComplete(drain.LastSegment):
		return fmt.Sprintf("copy %d records of %d segments (checked through segment %d of %d)",
			proof.MissingRecords, proof.IncompleteSegments, proof.ListedThrough, drain.LastSegment)
	case proof.Nonce == round.nonce && l.now < round.deadline:
		return ""
	}
	return proofWait
}
