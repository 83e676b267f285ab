package replica

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var headerPool = sync.Pool{New: func() any { return new(change.Header) }}

// Validation is the result of the work on one message that needs no state.
type Validation struct {
	err error
	// digest is that of the record in an Append.
	digest digest
	// appends has one element for each append of a RelayBatch.
	appends []Validation
}

// validateMessage checks the records in message.
func (r *Replica) validateMessage(message protocol.Message) Validation {
	switch message := message.(type) {
	case *protocol.Append:
		return Validation{err: validateRecord(&message.Record, message.Grant.GetScope()), digest: r.hashKey.addRecord(&message.Record)}
	case *protocol.RelayBatch:
		appends := make([]Validation, len(message.Appends))
		for index := range appends {
			appends[index] = r.validateMessage(&message.Appends[index])
		}
		return Validation{appends: appends}
	case *protocol.PulledRecords:
		for _, run := range message.Runs {
			for index := range run.Records {
				if err := verifyChecksum(&run.Records[index]); err != nil {
					return Validation{err: err}
				}
			}
		}
	}
	return Validation{}
}

func verifyChecksum(record *protocol.Record) error {
	if checksum := record.ComputeChecksum(); checksum != record.Checksum {
		return fmt.Errorf("record %d has checksum %08x, expected %08x", record.Sequence, checksum, record.Checksum)
	}
	return nil
}

// validateRecord takes the scope of a grant whose MAC authorizeAppend verifies.
func validateRecord(record *protocol.Record, scope protocol.Scope) error {
	if err := verifyChecksum(record); err != nil {
		return err
	}
	header := headerPool.Get().(*change.Header)
	defer headerPool.Put(header)
	defer header.Reset()
	if err := change.ParseHeader(record.Header, record.Sequence, header); err != nil {
		return err
	}
	if size := header.GetBodySize(); size != uint64(len(record.Body)) {
		return fmt.Errorf("record %d has a body of %d bytes, its header declares %d", record.Sequence, len(record.Body), size)
	}
	// Such a delta could name a record that no cut fixes, and later versions would then depend on that record too.
	for index := range header.Operations {
		if operation := &header.Operations[index]; operation.Kind == change.Put && operation.Encoding == change.EncodingDelta {
			return fmt.Errorf("path %q has content encoding %d, which only earlier releases wrote", operation.Path, operation.Encoding)
		}
	}
	return cmp.Or(scope.CheckExpiry(), scope.CheckPaths(header), header.CheckDirectoryCount())
}

// ValidateMessages returns one element for each message. It is too slow to run under a mutex, and is safe for concurrent use.
func (r *Replica) ValidateMessages(messages []protocol.Message) []Validation {
	validations := make([]Validation, len(messages))
	for index, message := range messages {
		validations[index] = r.validateMessage(message)
	}
	return validations
}
