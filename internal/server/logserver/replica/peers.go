package replica

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const announceRounds = 3

// peerSet has one bit for each index in peerGroup.members.
type peerSet uint8

const maxPeerCount = cluster.ReplicaCount + cluster.MaxShardDrainCount - 1

// peer is another member of the shard, or a log server that drains from it.
type peer struct {
	address protocol.Address
	index   int
	boot    protocol.BootID
	// silent means that the peer has not responded to the last PeerTails. It then gets only empty ones.
	silent bool
	// stalled means that a pull failed and no PeerTails has arrived since.
	stalled     bool
	pull        *pull
	pullTimeout time.Duration
	backlog     relayBacklog
}

func (p *peer) getBit() peerSet { return 1 << p.index }

// peerTail is what a peer has said about a segment in its current boot.
type peerTail struct {
	tail  uint64
	hash  change.RunningHash
	known bool
}

// peerGroup is the other servers of the shard. all has one bit for each of members.
type peerGroup struct {
	config  *Config
	members []peer
	all     peerSet
}

func (r *Replica) setPeers(members []cluster.NodeID) {
	if slices.EqualFunc(r.peers.members, members, func(p peer, id cluster.NodeID) bool { return p.address == protocol.AddressOf(id) }) {
		return
	}
	for index := range r.peers.members {
		r.filler.abortPull(&r.peers.members[index])
		r.resetPeerState(&r.peers.members[index])
	}
	r.peers.replaceMembers(members)
}

func (g *peerGroup) replaceMembers(members []cluster.NodeID) {
	g.members, g.all = nil, 1<<len(members)-1
	for index, member := range members {
		g.members = append(g.members, peer{address: protocol.AddressOf(member), index: index, silent: true, pullTimeout: minPullTimeout})
	}
}

func (g *peerGroup) findPeer(address protocol.Address) *peer {
	for index := range g.members {
		if g.members[index].address == address {
			return &g.members[index]
		}
	}
	return nil
}

func (r *Replica) resetPeerState(p *peer) {
	r.segments.activateAllSegments()
	for _, s := range r.segments.active {
		s.peerTails[p.index] = peerTail{}
		s.lackedBy &^= p.getBit()
		s.divergedPeers &^= p.getBit()
	}
	r.filler.forgetPeer(p)
	p.backlog = relayBacklog{}
}

// announceTails tells each peer the tails that it is not known to have reached.
// So a record reaches every member without its writer and without the sequencers.
func (g *peerGroup) announceTails(active []*segment) {
	for index := range g.members {
		if p := &g.members[index]; p.silent {
			g.config.Sender.Send(p.address, &protocol.PeerTails{Boot: g.config.Boot})
		} else {
			g.announceToPeer(p, active)
		}
	}
}

func (s *segment) describeTail() protocol.SegmentTail {
	tail := s.getTailPrefix()
	if s.Closed && s.tail >= s.End {
		tail = s.GetCommitted()
	}
	return protocol.SegmentTail{Segment: s.ID, Tail: tail.Last, Hash: tail.Hash}
}

func (g *peerGroup) announceToPeer(p *peer, active []*segment) {
	var behind []*segment
	for _, s := range active {
		if s.loaded && !s.isFullyCut() && s.clampToEnd(s.tail) > max(s.peerTails[p.index].tail, s.First-1) {
			behind = append(behind, s)
		}
	}
	for segments := range slices.Chunk(behind, g.config.Limits.AnnouncedTails) {
		message := &protocol.PeerTails{Boot: g.config.Boot, Tails: make([]protocol.SegmentTail, len(segments))}
		for index, s := range segments {
			message.Tails[index] = s.describeTail()
			if !s.peerTails[p.index].known {
				message.Segments = append(message.Segments, s.Segment)
			}
		}
		p.silent = true
		g.config.Sender.Send(p.address, message)
	}
}

func (r *Replica) handlePeerTails(from protocol.Address, message *protocol.PeerTails) {
	p := r.peers.findPeer(from)
	if p == nil {
		return
	}
	if p.boot != message.Boot {
		p.boot = message.Boot
		r.resetPeerState(p)
	}
	p.silent, p.stalled = p.silent && !message.IsResponse, false
	for index := range message.Segments {
		if description := &message.Segments[index]; !r.catalog.isRetired(description.Shard, description.ID) {
			r.ensureSegment(description)
		}
	}
	response := &protocol.PeerTails{Boot: r.Boot, IsResponse: true}
	for _, announced := range message.Tails {
		s := r.segments.byID[announced.Segment]
		if s != nil {
			r.segments.activateSegment(s)
			if announced.Tail >= s.peerTails[p.index].tail {
				s.peerTails[p.index] = peerTail{announced.Tail, announced.Hash, true}
			}
		}
		switch {
		case message.IsResponse:
		case s != nil && s.loaded:
			response.Tails = append(response.Tails, s.describeTail())
		case s == nil && r.catalog.isRetired(r.shard, announced.Segment):
			response.Tails = append(response.Tails, announced) // this replica needs nothing more of it
		}
	}
	if !message.IsResponse {
		r.Sender.Send(from, response)
	}
}
