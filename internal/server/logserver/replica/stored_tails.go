package replica

import (
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

func (r *Replica) handleQueryStoredTails(from protocol.Address, query *protocol.QueryStoredTails) {
	r.respondFromStorage(from, func(reader logstore.RecordReader) protocol.Message {
		response := &protocol.StoredTails{Nonce: query.Nonce}
		for _, id := range query.Segments {
			stored, err := readStoredSegment(reader, id)
			if err != nil {
				break
			}
			response.Tails = append(response.Tails, stored.tail.Last)
		}
		return response
	})
}
