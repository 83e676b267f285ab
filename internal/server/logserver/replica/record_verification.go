package replica

import (
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// handleVerifyRecords reads the records as a pull would, because the state in memory omits undetected damage.
func (r *Replica) handleVerifyRecords(from protocol.Address, request *protocol.VerifyRecords) {
	r.respondFromStorage(from, func(reader logstore.RecordReader) protocol.Message {
		reader.ReopenFiles()
		response := &protocol.Proof{Nonce: request.Nonce, Boot: r.Boot, MissingRecords: protocol.CountRecords(request.Ranges)}
		budget := r.Limits.ResponseBytes
		for _, requested := range request.Ranges {
			lastRead := requested.First - 1
			readPrefix(reader, requested, &budget, func(sequence uint64, _ protocol.Link) (int, error) {
				record, err := reader.ReadRecord(requested.Segment, sequence)
				if err == nil {
					lastRead, response.MissingRecords = sequence, response.MissingRecords-1
				}
				return record.GetPayloadSize(), err
			})
			if lastRead < requested.Last {
				break
			}
		}
		return response
	})
}
