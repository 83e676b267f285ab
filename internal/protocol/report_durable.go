package protocol

import (
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// A report is compressed if its size is in this range. A smaller one has little to gain, and a larger one would delay the next.
const minCompressedReportBytes, maxCompressedReportBytes = 1 << 10, 1 << 20

var reportBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// ReportDurable goes from an aggregator to every resolver. Tail is unused.
type ReportDurable struct {
	Segments []SegmentReport
	// StandbySegments are of the shards for which the sender is the standby. They have headers only after WatchHeaders.
	StandbySegments []SegmentReport
	// compressed, if set, is sent instead of the other fields. Decoding does not set it.
	compressed []byte
}

// uncompressedReport codes the exported fields of a ReportDurable.
type uncompressedReport ReportDurable

// Code implements codec.Value.
func (m *uncompressedReport) Code(c *codec.Coder) {
	codec.Values(c, &m.Segments)
	codec.Values(c, &m.StandbySegments)
}

// Compress encodes and compresses m once for all its destinations. Only the first call modifies m, and it must precede any send.
func (m *ReportDurable) Compress() {
	if m.compressed != nil {
		return
	}
	if size := m.GetPayloadSize(); size < minCompressedReportBytes || size > maxCompressedReportBytes {
		return
	}
	buffer := reportBufferPool.Get().(*[]byte)
	defer reportBufferPool.Put(buffer)
	if *buffer = codec.Append((*buffer)[:0], (*uncompressedReport)(m)); len(*buffer) <= maxCompressedReportBytes {
		m.compressed = s2.Encode(nil, *buffer)
	}
}

// Code implements codec.Value.
func (m *ReportDurable) Code(c *codec.Coder) {
	compressed := m.compressed
	if c.Bytes(&compressed); len(compressed) == 0 {
		(*uncompressedReport)(m).Code(c)
	} else if c.IsDecoding() {
		m.decodeCompressed(c, compressed)
	}
}

func (m *ReportDurable) decodeCompressed(c *codec.Coder, compressed []byte) {
	if length, _ := s2.DecodedLen(compressed); length > maxCompressedReportBytes { // s2.Decode reports a malformed length
		c.Fail("a compressed report expands to %d bytes, the limit is %d", length, maxCompressedReportBytes)
		return
	}
	data, err := s2.Decode(nil, compressed)
	if err == nil {
		err = codec.Decode(data, (*uncompressedReport)(m))
	}
	if err != nil {
		c.Fail("a compressed report: %v", err)
	}
}
