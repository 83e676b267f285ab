package protocol

import (
	"fmt"
	"reflect"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Message is a pointer to a registered message type.
type Message = codec.Value

// Sized is a message that can be large. Send queues count its payload against
// their bound, and a large one to a node travels on a separate connection.
type Sized interface {
	GetPayloadSize() int
}

// Address is the source or destination of a message: a cluster.NodeID, or,
// from FirstClientAddress on, one inbound client connection.
type Address uint64

// FirstClientAddress is the lowest address that is not a node.
const FirstClientAddress Address = 1 << 32

// AddressOf returns the address of a node.
func AddressOf(node cluster.NodeID) Address { return Address(node) }

// GetNode returns the node at a, or 0 for a client.
func (a Address) GetNode() cluster.NodeID {
	if a >= FirstClientAddress {
		return 0
	}
	return cluster.NodeID(a)
}

// Sender is a state machine's access to the network.
type Sender interface {
	// Send queues message. It never blocks and never calls back. It returns false
	// if it dropped the message; true does not promise delivery.
	Send(to Address, message Message) bool
}

var (
	typeTags     = map[reflect.Type]byte{}
	constructors [256]func() Message
)

// register assigns a wire tag to a message type. Tags are never reused.
func register[T any, P interface {
	*T
	Message
}](tag byte) {
	if constructors[tag] != nil {
		panic(fmt.Sprintf("message tag %d is registered twice", tag))
	}
	typeTags[reflect.TypeFor[P]()] = tag
	constructors[tag] = func() Message { return P(new(T)) }
}

// AppendMessage appends the tag and the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	tag, registered := typeTags[reflect.TypeOf(message)]
	if !registered {
		panic(fmt.Sprintf("message type %T is not registered", message))
	}
	return codec.Append(append(buffer, tag), message)
}

// NewMessage returns an empty message of the type with the given tag, or nil.
func NewMessage(tag byte) Message {
	if constructors[tag] == nil {
		return nil
	}
	return constructors[tag]()
}

// DecodeMessage reverses AppendMessage. Byte slices in the message alias data.
func DecodeMessage(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: empty message", codec.ErrMalformed)
	}
	message := NewMessage(data[0])
	if message == nil {
		return nil, fmt.Errorf("%w: unknown message tag %d", codec.ErrMalformed, data[0])
	}
	if err := codec.Decode(data[1:], message); err != nil {
		return nil, fmt.Errorf("%T: %w", message, err)
	}
	return message, nil
}
