// Package logquery is the wire format and the client of the log servers' read route.
//
// A request body is a codec encoding. A response has one answer for each
// requested item, in order: a Status byte and, for StatusFound, a 4-byte
// little-endian length and that many bytes.
package logquery

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// ContentPath takes a POST with a Request.
const ContentPath = "/internal/content"

// The limits on one request.
const (
	MaxRequestItems = 4096
	MaxRequestBytes = MaxRequestItems * 64
)

// Request lists the items to read.
type Request struct {
	Locators []change.Locator
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Values(c, &r.Locators)
}

// IsPointRead reports whether a request is small enough to be served ahead of batches.
func IsPointRead(locators []change.Locator) bool {
	const maxItems, maxItemBytes = 8, 256 << 10
	return len(locators) <= maxItems &&
		!slices.ContainsFunc(locators, func(locator change.Locator) bool { return locator.Length > maxItemBytes })
}

// Status is a replica's answer about one item.
type Status uint8

// The statuses.
const (
	StatusFound Status = iota + 1
	// StatusAbsent means that no replica can return the item.
	StatusAbsent
	// StatusUnknown means that this replica lacks the item or holds it damaged.
	StatusUnknown
)

// AppendAnswerPrefix appends the part of an answer that precedes its length bytes of data.
func AppendAnswerPrefix(buffer []byte, status Status, length int) []byte {
	buffer = append(buffer, byte(status))
	if status == StatusFound {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(length))
	}
	return buffer
}

// answer is the decoded answer about one item.
type answer struct {
	status Status
	data   []byte
}

type byteReader interface {
	io.Reader
	io.ByteReader
}

// readAnswer reads one answer whose data has expectedLength bytes.
func readAnswer(reader byteReader, expectedLength uint32) (answer, error) {
	status, err := reader.ReadByte()
	if err != nil {
		return answer{}, err
	}
	switch Status(status) {
	case StatusAbsent, StatusUnknown:
		return answer{status: Status(status)}, nil
	case StatusFound:
	default:
		return answer{}, fmt.Errorf("%w: answer has status %d", codec.ErrMalformed, status)
	}
	var encodedLength [4]byte
	if _, err := io.ReadFull(reader, encodedLength[:]); err != nil {
		return answer{}, err
	}
	length := binary.LittleEndian.Uint32(encodedLength[:])
	if length != expectedLength {
		return answer{}, fmt.Errorf("%w: answer has %d bytes, expected %d", codec.ErrMalformed, length, expectedLength)
	}
	data := make([]byte, length)
	_, err = io.ReadFull(reader, data)
	return answer{StatusFound, data}, err
}
