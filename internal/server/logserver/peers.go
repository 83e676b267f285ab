package logserver

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const announceRounds = 3

// peerSet has one bit for each index in Replica.peers.
type peerSet uint8

const maxPeerCount = cluster.ReplicaCount + cluster.MaxShardDrainCount - 1

// peer is another member of the shard, or a log server that drains from it.
type peer struct {
	address protocol.Address
	index   int
	boot    protocol.BootID
	// silent means that the peer has not answered the last PeerTails. It then gets only empty ones.
	silent bool
	// stalled means that a pull failed and no PeerTails has arrived since.
	stalled     bool
	pull        *pull
	pullTimeout time.Duration
}

func (p *peer) getBit() peerSet { return 1 << p.index }

// peerTail is what a peer has said about a segment in its current boot.
type peerTail struct {
	tail  uint64
	known bool
}

func (r *Replica) setPeers(members []cluster.NodeID) {
	if slices.EqualFunc(r.peers, members, func(p peer, id cluster.NodeID) bool { return p.address == protocol.AddressOf(id) }) {
		return
	}
	for index := range r.peers {
		r.abortPull(&r.peers[index])
		r.resetPeerState(&r.peers[index])
	}
	r.peers, r.allPeers = nil, 1<<len(members)-1
	for index, member := range members {
		r.peers = append(r.peers, peer{address: protocol.AddressOf(member), index: index, silent: true, pullTimeout: minPullTimeout})
	}
}

func (r *Replica) findPeer(address protocol.Address) *peer {
	for index := range r.peers {
		if r.peers[index].address == address {
			return &r.peers[index]
		}
	}
	return nil
}

func (r *Replica) resetPeerState(p *peer) {
	r.activateAllSegments()
	for _, s := range r.segmentList {
		s.peerTails[p.index] = peerTail{}
		s.lackedBy &^= p.getBit()
	}
	for _, f := range r.fillList {
		f.unrepairableBy &^= p.getBit()
	}
}

// announceTails tells each peer the tails that it is not known to have reached.
// So a record reaches every member without its writer and without the sequencers.
func (r *Replica) announceTails() {
	if r.roundNumber%announceRounds != 0 {
		return
	}
	for index := range r.peers {
		if p := &r.peers[index]; p.silent {
			r.Sender.Send(p.address, &protocol.PeerTails{Boot: r.Boot})
		} else {
			r.announceToPeer(p)
		}
	}
}

func (r *Replica) announceToPeer(p *peer) {
	var behind []*segment
	for _, s := range r.segmentList {
		if s.loaded && !s.isFullyCut() && s.clampToEnd(s.tail) > max(s.peerTails[p.index].tail, s.First-1) {
			behind = append(behind, s)
		}
	}
	for segments := range slices.Chunk(behind, r.Limits.AnnouncedTails) {
		message := &protocol.PeerTails{Boot: r.Boot, Tails: make([]protocol.SegmentTail, len(segments))}
		for index, s := range segments {
			message.Tails[index] = protocol.SegmentTail{Segment: s.ID, Tail: s.clampToEnd(s.tail)}
			if !s.peerTails[p.index].known {
				message.Segments = append(message.Segments, s.Segment)
			}
		}
		p.silent = true
		r.Sender.Send(p.address, message)
	}
}

func (r *Replica) handlePeerTails(from protocol.Address, message *protocol.PeerTails) {
	p := r.findPeer(from)
	if p == nil {
		return
	}
	if p.boot != message.Boot {
		p.boot = message.Boot
		r.resetPeerState(p)
	}
	p.silent, p.stalled = p.silent && !message.IsAnswer, false
	for index := range message.Segments {
		if description := &message.Segments[index]; !r.isRetired(description.Shard, description.ID) {
			r.ensureSegment(description)
		}
	}
	answer := &protocol.PeerTails{Boot: r.Boot, IsAnswer: true}
	for _, announced := range message.Tails {
		s := r.segments[announced.Segment]
		if s != nil {
			r.activateSegment(s)
			s.peerTails[p.index] = peerTail{max(s.peerTails[p.index].tail, announced.Tail), true}
		}
		switch {
		case message.IsAnswer:
		case s != nil && s.loaded:
			answer.Tails = append(answer.Tails, protocol.SegmentTail{Segment: s.ID, Tail: s.tail})
		case s == nil && r.isRetired(r.shard, announced.Segment):
			answer.Tails = append(answer.Tails, announced) // this replica needs nothing more of it
		}
	}
	if !message.IsAnswer {
		r.Sender.Send(from, answer)
	}
}
