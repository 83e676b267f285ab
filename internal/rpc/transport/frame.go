package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// A frame is a 32-bit little-endian length, then a message of that length.
const (
	lengthPrefixSize = 4
	maxFrameSize     = change.MaxChangeBytes + change.MaxHeaderBytes + 1<<20

	minBufferSize = 4 << 10
	maxBufferSize = 256 << 10
)

func appendFrame(buffer []byte, message protocol.Message) []byte {
	start := len(buffer)
	buffer = protocol.AppendMessage(append(buffer, 0, 0, 0, 0), message)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthPrefixSize))
	sentTraffic.countFrame(message, buffer[start:])
	return buffer
}

// appendResponseStart appends the frame of response without the bytes of Body, which is its last field.
func appendResponseStart(buffer []byte, response protocol.CallResponse) []byte {
	start, bodySize := len(buffer), len(response.Body)
	response.Body = nil
	buffer = appendFrame(buffer, &response)
	countedEnd := len(buffer)
	buffer = binary.AppendUvarint(buffer[:countedEnd-1], uint64(bodySize))
	sentTraffic.responses[response.Call].byteCount.Add(uint64(len(buffer) - countedEnd + bodySize))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthPrefixSize+bodySize))
	return buffer
}

var errForbiddenFrame = errors.New("the token may not send this frame to this node")

// frameLimits has the greatest length of a frame for each message tag. It is checked before the
// frame is received, because a decoded message can take many times the memory of its frame.
type frameLimits [256]uint32

// smallFrameLimits is for a token, and recordFrameLimits for one that may write, on a node that stores records.
var smallFrameLimits, recordFrameLimits = newFrameLimits(maxBufferSize - lengthPrefixSize), newFrameLimits(maxFrameSize)

func newFrameLimits(maxPayloadFrameSize uint32) *frameLimits {
	var limits frameLimits
	for tag := range limits {
		message := protocol.NewMessage(byte(tag))
		switch message.(type) {
		case *protocol.CallRequest, *protocol.CancelCall: // each call has its own rule
		default:
			if (auth.Principal{Access: auth.Admin}).CheckMessage(message) != nil {
				continue
			}
		}
		limits[tag] = maxBufferSize - lengthPrefixSize
		if _, hasPayload := message.(protocol.Sized); hasPayload {
			limits[tag] = maxPayloadFrameSize
		}
	}
	return &limits
}

// frameReader decodes messages that alias its buffers, so it never reuses one.
// Buffers are sized by recent reads, so thousands of quiet connections stay small.
type frameReader struct {
	source io.Reader
	// limits is nil for a peer that may send every frame.
	limits *frameLimits
	// receiveLarge returns the whole of a frame above maxBufferSize, given its start. It may block.
	receiveLarge func(start []byte, frameSize int) ([]byte, error)
	// unread holds received bytes; the next read fills its spare capacity.
	unread       []byte
	lastReadSize int
	messages     []protocol.Message
}

// readBatch returns at least one message: all that have arrived. The next call
// overwrites the slice.
func (r *frameReader) readBatch() ([]protocol.Message, error) {
	clear(r.messages)
	r.messages = r.messages[:0]
	for {
		requiredSize, err := r.decodeFrames()
		if err != nil {
			return nil, err
		}
		if len(r.messages) > 0 {
			return r.messages, nil
		}
		if requiredSize > maxBufferSize {
			if r.unread, err = r.receiveLarge(r.unread, requiredSize); err != nil {
				return nil, err
			}
			continue
		}
		r.growBuffer(requiredSize)
		byteCount, err := r.source.Read(r.unread[len(r.unread):cap(r.unread)])
		if byteCount == 0 && err != nil {
			return nil, err
		}
		r.unread, r.lastReadSize = r.unread[:len(r.unread)+byteCount], byteCount
	}
}

// decodeFrames decodes every complete frame, and returns how many bytes the next one needs.
func (r *frameReader) decodeFrames() (int, error) {
	for len(r.unread) >= lengthPrefixSize {
		frameSize := binary.LittleEndian.Uint32(r.unread)
		if frameSize > maxFrameSize {
			return 0, fmt.Errorf("frame length is %d bytes, the limit is %d", frameSize, maxFrameSize)
		}
		if r.limits != nil && frameSize > 0 {
			if len(r.unread) == lengthPrefixSize {
				return lengthPrefixSize + 1, nil
			}
			if tag := r.unread[lengthPrefixSize]; frameSize > r.limits[tag] {
				return 0, fmt.Errorf("%w: %T (tag %d) of %d bytes, the limit is %d",
					errForbiddenFrame, protocol.NewMessage(tag), tag, frameSize, r.limits[tag])
			}
		}
		end := lengthPrefixSize + int(frameSize)
		if len(r.unread) < end {
			return end, nil
		}
		message, err := protocol.DecodeMessage(r.unread[lengthPrefixSize:end:end])
		if err != nil {
			return 0, err
		}
		receivedTraffic.countFrame(message, r.unread[:end])
		r.messages, r.unread = append(r.messages, message), r.unread[end:]
		if cap(r.unread) == 0 {
			r.unread = nil // an empty slice would pin a large frame's buffer
		}
	}
	return lengthPrefixSize, nil
}

func (r *frameReader) growBuffer(requiredSize int) {
	// Spare capacity below the last read's size would split the next read in two.
	if cap(r.unread) < requiredSize || cap(r.unread)-len(r.unread) < r.lastReadSize {
		size := min(max(minBufferSize, requiredSize, len(r.unread)+8*r.lastReadSize), maxBufferSize)
		r.unread = append(make([]byte, 0, size), r.unread...)
	}
}
