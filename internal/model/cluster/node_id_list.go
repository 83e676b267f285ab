package cluster

import (
	"encoding/binary"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const nodeIDBytes = 4

// NodeIDList is a list of node IDs. Unlike a slice, it keeps the public structures that hold it comparable.
type NodeIDList string

// NewNodeIDList returns the list of ids.
func NewNodeIDList(ids ...NodeID) NodeIDList {
	var encoded []byte
	for _, id := range ids {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(id))
	}
	return NodeIDList(encoded)
}

// ToSlice returns the IDs in a new slice.
func (l NodeIDList) ToSlice() (ids []NodeID) {
	for encoded := []byte(l); len(encoded) >= nodeIDBytes; encoded = encoded[nodeIDBytes:] {
		ids = append(ids, NodeID(binary.BigEndian.Uint32(encoded)))
	}
	return ids
}

// Code implements codec.Value.
func (l *NodeIDList) Code(c *codec.Coder) {
	ids := l.ToSlice()
	codec.Slice(c, &ids, codec.Uint)
	if c.IsDecoding() {
		*l = NewNodeIDList(ids...)
	}
}
