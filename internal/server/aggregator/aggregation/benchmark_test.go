package aggregation

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// BenchmarkSave decodes three reports of each save, and encodes one.
func BenchmarkSave(b *testing.B) {
	const segmentCount = 100
	aggregator, headers := New(), [][]byte{make([]byte, 120)}
	var input, output []byte
	for sequence := uint64(1); (sequence-1)*segmentCount < uint64(b.N); sequence++ {
		report := &protocol.ReportTails{Segments: make([]protocol.SegmentReport, segmentCount)}
		hashes := []change.RunningHash{change.RunningHash(sequence)}
		for index := range report.Segments {
			report.Segments[index] = protocol.SegmentReport{
				Segment: uint64(index + 1), First: 1, Tail: sequence, HeadersFirst: sequence, Headers: headers,
				Hash: hashes[0], Hashes: hashes,
			}
		}
		input = protocol.AppendMessage(input[:0], report)
		for node := range cluster.NodeID(cluster.ReplicaCount) {
			decoded, _ := protocol.DecodeMessage(input)
			aggregator.Add(node+1, decoded.(*protocol.ReportTails))
		}
		output = protocol.AppendMessage(output[:0], aggregator.TakeReport())
	}
	b.ReportMetric(float64(len(output))/segmentCount, "output-B/op")
}
