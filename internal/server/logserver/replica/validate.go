package replica

import (
	"fmt"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var headerPool = sync.Pool{New: func() any { return new(change.Header) }}

// validateMessage checks the records in message. It reads no state.
func validateMessage(message protocol.Message) error {
	switch message := message.(type) {
	case *protocol.Append:
		return validateRecord(&message.Record)
	case *protocol.PulledRecords:
		for _, run := range message.Runs {
			for index := range run.Records {
				if err := verifyChecksum(&run.Records[index]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func verifyChecksum(record *protocol.Record) error {
	if checksum := record.ComputeChecksum(); checksum != record.Checksum {
		return fmt.Errorf("record %d has checksum %08x, expected %08x", record.Sequence, checksum, record.Checksum)
	}
	return nil
}

func validateRecord(record *protocol.Record) error {
	if err := verifyChecksum(record); err != nil {
		return err
	}
	header := headerPool.Get().(*change.Header)
	defer headerPool.Put(header)
	if err := change.ParseHeader(record.Header, record.Sequence, header); err != nil {
		return err
	}
	if size := header.GetBodySize(); size != uint64(len(record.Body)) {
		return fmt.Errorf("record %d has a body of %d bytes, its header declares %d", record.Sequence, len(record.Body), size)
	}
	return header.CheckDirectoryCount()
}

// ValidateMessages returns the errors of the invalid messages, by index. It is too slow to run under a mutex.
func ValidateMessages(messages []protocol.Message) map[int]error {
	var validationErrors map[int]error
	for index, message := range messages {
		if err := validateMessage(message); err != nil {
			if validationErrors == nil {
				validationErrors = map[int]error{}
			}
			validationErrors[index] = err
		}
	}
	return validationErrors
}
