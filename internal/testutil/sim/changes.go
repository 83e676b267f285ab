package sim

import (
	"crypto/sha256"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var filePaths = []string{"a", "b", "c/d", "c/e"}

// drawSave returns a random change with a unique message. It is valid at sequence and at any later one.
func (s *simulation) drawSave(agent string, sequence uint64) *save {
	submitted := &save{agent: agent, sequence: sequence}
	s.drawnSaveCount++
	submitted.header.Message = fmt.Sprint("save-", s.drawnSaveCount)
	content := []byte(submitted.header.Message)
	var body []byte
	for _, index := range s.random.Perm(len(filePaths))[:1+s.random.IntN(2)] {
		submitted.header.Operations = append(submitted.header.Operations, change.Operation{
			Kind: change.Put, Path: filePaths[index], BaseVersion: s.observer.files[filePaths[index]].version,
			Size: uint64(len(content)), StoredSize: uint32(len(content)), SHA256: sha256.Sum256(content),
		})
		body = append(body, content...)
	}
	submitted.record = protocol.Record{Header: codec.Append(nil, &submitted.header), Body: body}
	submitted.record.Checksum = submitted.record.ComputeChecksum()
	return submitted
}
