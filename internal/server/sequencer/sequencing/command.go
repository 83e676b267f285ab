package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// commandKind is the first byte of a Raft entry. Values are never reused.
type commandKind uint8

const (
	commandNothing commandKind = iota + 1
	commandCut
	commandAcquire
	commandOpen
	commandRelease
	commandClose
	commandSetView
	commandPutTag
	commandDeleteTag
)

// command is a Raft entry. Each kind stores only the fields that Code lists for it.
type command struct {
	kind commandKind

	tails []protocol.SegmentTail

	agent      string
	writer     protocol.WriterID
	gateway    cluster.NodeID
	epoch      uint64
	generation uint64

	// segment is closed at end. In commandOpen it is the writer's previous segment, or 0.
	segment  protocol.SegmentID
	end      uint64
	shard    cluster.ShardID
	replicas [cluster.ReplicaCount]protocol.Replica

	// requestID is 0 in a command that the leader issues by itself.
	requestID uint64
	view      *cluster.View
	tagName   string
	position  uint64
}

// Code implements codec.Value.
func (m *command) Code(c *codec.Coder) {
	codec.Uint(c, &m.kind)
	switch m.kind {
	case commandNothing:
	case commandCut:
		codec.Values(c, &m.tails)
	case commandAcquire:
		m.codeWriter(c)
		codec.Uint(c, &m.gateway)
		codec.Uint(c, &m.epoch)
		codec.Uint(c, &m.generation)
	case commandOpen:
		m.codeWriter(c)
		m.codeEnd(c)
		codec.Uint(c, &m.shard)
		for index := range m.replicas {
			m.replicas[index].Code(c)
		}
	case commandRelease:
		m.codeWriter(c)
		m.codeEnd(c)
	case commandClose:
		m.codeEnd(c)
	case commandSetView:
		codec.Uint(c, &m.requestID)
		if c.IsDecoding() {
			m.view = new(cluster.View)
		}
		m.view.Code(c)
	case commandPutTag, commandDeleteTag:
		codec.Uint(c, &m.requestID)
		c.String(&m.tagName)
		codec.Uint(c, &m.position)
	default:
		c.Fail("unknown command kind %d; a newer release may have written it", m.kind)
	}
}

func (m *command) codeWriter(c *codec.Coder) {
	c.String(&m.agent)
	codec.Uint(c, &m.writer)
}

func (m *command) codeEnd(c *codec.Coder) {
	codec.Uint(c, &m.segment)
	codec.Uint(c, &m.end)
}
