package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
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

// frameReader decodes messages that alias its buffers, so it never reuses one.
// Buffers are sized by recent reads, so thousands of quiet connections stay small.
type frameReader struct {
	source io.Reader
	// reserve is called before the buffer for a frame above maxBufferSize is
	// allocated. It may block, or refuse the frame.
	reserve func(frameSize int) error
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
		if err := r.growBuffer(requiredSize); err != nil {
			return nil, err
		}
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

func (r *frameReader) growBuffer(requiredSize int) error {
	if requiredSize > maxBufferSize {
		if cap(r.unread) < requiredSize {
			if err := r.reserve(requiredSize); err != nil {
				return err
			}
			r.unread = append(make([]byte, 0, requiredSize), r.unread...)
		}
		return nil
	}
	// Spare capacity below the last read's size would split the next read in two.
	if cap(r.unread) < requiredSize || cap(r.unread)-len(r.unread) < r.lastReadSize {
		size := min(max(minBufferSize, requiredSize, len(r.unread)+8*r.lastReadSize), maxBufferSize)
		r.unread = append(make([]byte, 0, size), r.unread...)
	}
	return nil
}
