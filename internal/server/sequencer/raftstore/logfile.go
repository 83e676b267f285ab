package raftstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The log is a sequence of files, each filled with zeros before use so that a
// flush changes no metadata. Each flush writes one frame:
//
//	magic (4) | CRC-32C of the rest (4) | payload length (4) | version (1) | sequence (8) | records
//
// Sequences are dense across files. A frame is written only after the one before
// is flushed, so only the last can be torn: an invalid frame that is followed by
// a valid one is damage.
const (
	logFormatVersion = 1
	frameHeaderBytes = 21
	logFileBytes     = 4 << 20
	logFilePrefix    = "log-"
)

var (
	frameMagic      = []byte("cRft")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

type frame struct {
	version  byte
	sequence uint64
	payload  []byte
}

// encodeFrame encodes records into the capacity of buffer.
func encodeFrame(buffer []byte, sequence uint64, records []queuedRecord) []byte {
	buffer = append(append(buffer[:0], frameMagic...), 0, 0, 0, 0, 0, 0, 0, 0, logFormatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	for _, queued := range records {
		buffer = codec.Append(buffer, queued.record)
	}
	binary.LittleEndian.PutUint32(buffer[8:], uint32(len(buffer)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(buffer[4:], crc32.Checksum(buffer[8:], castagnoliTable))
	return buffer
}

// decodeFrame decodes the frame at the start of data, if a valid one is there.
func decodeFrame(data []byte) (decoded frame, isValid bool) {
	if len(data) < frameHeaderBytes || !bytes.HasPrefix(data, frameMagic) {
		return frame{}, false
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data[8:]))
	if end > len(data) || crc32.Checksum(data[8:end], castagnoliTable) != binary.LittleEndian.Uint32(data[4:]) {
		return frame{}, false
	}
	return frame{version: data[12], sequence: binary.LittleEndian.Uint64(data[13:]), payload: data[frameHeaderBytes:end]}, true
}

func containsFrame(data []byte) bool {
	for {
		offset := bytes.Index(data, frameMagic)
		if offset < 0 {
			return false
		}
		if _, isValid := decodeFrame(data[offset:]); isValid {
			return true
		}
		data = data[offset+1:]
	}
}

// logFile describes one file of the log.
type logFile struct {
	number uint64
	// highestIndex is the highest entry that a record in the file has written.
	highestIndex uint64
	// lastHeader starts the file's last frame, at lastOffset. It is zero in a file without frames.
	lastHeader [frameHeaderBytes]byte
	lastOffset int64
}

// recoveredLog is what the log files contain.
type recoveredLog struct {
	image        LogImage
	files        []logFile
	lastSequence uint64
	// usedFileCount is the number of files up to the last that has a frame.
	usedFileCount int
	// lastFileData is the content of that last file.
	lastFileData []byte
}

func (r *recoveredLog) replayFile(number uint64, data []byte) error {
	file, fileData := logFile{number: number}, data
	for {
		decoded, isValid := decodeFrame(data)
		if !isValid {
			break
		}
		if err := r.replayFrame(decoded, &file); err != nil {
			return err
		}
		file.lastHeader, file.lastOffset = [frameHeaderBytes]byte(data), int64(len(fileData)-len(data))
		data = data[frameHeaderBytes+len(decoded.payload):]
		r.usedFileCount, r.lastFileData = len(r.files)+1, fileData
	}
	if containsFrame(data) {
		return fmt.Errorf("%w: the frame after sequence %d has a wrong checksum", errDamaged, r.lastSequence)
	}
	r.files = append(r.files, file)
	return nil
}

func (r *recoveredLog) replayFrame(decoded frame, file *logFile) (err error) {
	if decoded.version != logFormatVersion {
		return fmt.Errorf("the Raft log has format version %d, and this release reads version %d", decoded.version, logFormatVersion)
	}
	if r.lastSequence != 0 && decoded.sequence != r.lastSequence+1 {
		return fmt.Errorf("%w: frame %d follows frame %d", errDamaged, decoded.sequence, r.lastSequence)
	}
	r.lastSequence = decoded.sequence
	for payload := decoded.payload; len(payload) > 0; {
		var record LogRecord
		if payload, err = codec.DecodePrefix(payload, &record); err != nil {
			return fmt.Errorf("%w: frame %d: %w", errDamaged, decoded.sequence, err)
		}
		if err := r.image.ReplayRecord(&record); err != nil {
			return err
		}
		file.highestIndex = max(file.highestIndex, record.GetLastEntry().Index)
	}
	return nil
}
