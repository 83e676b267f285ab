package protocol

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func newDurableReport(headerBytes int) *ReportDurable {
	segments := []SegmentReport{{
		Segment: 1, First: 1, Durable: 1, Hash: 7, HeadersFirst: 1,
		Headers: [][]byte{bytes.Repeat([]byte{'h'}, headerBytes)}, Hashes: []change.RunningHash{7},
	}}
	return &ReportDurable{Segments: segments, StandbySegments: OmitHeaders(segments)}
}

func encodeCompressed(report *ReportDurable) []byte {
	report.Compress()
	return codec.Append(nil, report)
}

func TestReportOfEverySizeDecodesAfterCompress(t *testing.T) {
	for headerBytes, isCompressed := range map[int]bool{
		minCompressedReportBytes - 1: false, minCompressedReportBytes: true, maxCompressedReportBytes - 100: true,
		maxCompressedReportBytes: false, maxCompressedReportBytes + 1: false,
	} {
		var decoded ReportDurable
		data := encodeCompressed(newDurableReport(headerBytes))
		require.Equal(t, isCompressed, len(data) < headerBytes, "headerBytes is %d", headerBytes)
		require.NoError(t, codec.Decode(data, &decoded))
		require.Equal(t, newDurableReport(headerBytes), &decoded)
	}
}

func TestReportThatExpandsBeyondTheLimitIsMalformed(t *testing.T) {
	report := newDurableReport(maxCompressedReportBytes)
	report.compressed = s2.Encode(nil, codec.Append(nil, (*uncompressedReport)(report)))
	require.ErrorIs(t, codec.Decode(codec.Append(nil, report), new(ReportDurable)), codec.ErrMalformed)
}

func FuzzDecodeReportDurable(f *testing.F) {
	f.Add(encodeCompressed(newDurableReport(1)))
	f.Add(encodeCompressed(newDurableReport(minCompressedReportBytes)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var report, decodedAgain ReportDurable
		if err := codec.Decode(data, &report); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.NoError(t, codec.Decode(encodeCompressed(new(report)), &decodedAgain))
		require.Equal(t, report, decodedAgain)
	})
}
