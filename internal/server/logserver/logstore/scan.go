package logstore

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const scanBufferBytes = 256 << 10

// scanResult is what a file holds.
type scanResult struct {
	// entries are the intact entries, in file order.
	entries []segmentLocation
	// links has the link of each of entries, at the same index.
	links []protocol.Link
	// readError is set if some of the file was unreadable.
	readError error
	// gaps are the ranges, in file order, that hold no intact entry.
	gaps []extent
	// lastBatchOffset is the start of the last batch that has an intact prefix.
	lastBatchOffset uint32
}

// dropTornTail removes everything from the first gap in the last batch on. A
// batch is written only after the flush of the one before it, so a crash can
// tear no other batch: the gaps that remain are damage.
func (r *scanResult) dropTornTail() {
	index := slices.IndexFunc(r.gaps, func(gap extent) bool { return gap.offset >= r.lastBatchOffset })
	if index < 0 {
		return
	}
	tornOffset := r.gaps[index].offset
	r.gaps = r.gaps[:index]
	r.entries = slices.DeleteFunc(r.entries, func(entry segmentLocation) bool { return entry.offset > tornOffset })
}

// scanner reads a log file from its start.
type scanner struct {
	reader         *bufio.Reader
	salt           uint32
	offset, length int64
	table          []byte
	result         scanResult
}

// scanFile checks every checksum in the first length bytes of source.
func scanFile(source io.Reader, salt uint32, length int64) (scanResult, error) {
	if length < int64(fileHeaderBytes) {
		return scanResult{}, nil
	}
	s := scanner{reader: bufio.NewReaderSize(source, scanBufferBytes), salt: salt, length: length}
	header, err := s.consumeBytes(int64(fileHeaderBytes))
	if err == nil {
		err = checkFileHeader(header)
	}
	for err == nil && s.offset < length {
		err = s.scanEntry()
	}
	return s.result, err
}

// peekBytes returns the next count bytes, or those that remain of the scanned length.
func (s *scanner) peekBytes(count int64) ([]byte, error) {
	return s.reader.Peek(int(min(count, s.length-s.offset)))
}

func (s *scanner) consumeBytes(count int64) ([]byte, error) {
	data, err := s.peekBytes(count)
	_, _ = s.reader.Discard(len(data)) // the bytes are buffered
	s.offset += int64(len(data))
	return data, err
}

func (s *scanner) scanEntry() error {
	start := s.offset
	data, err := s.peekBytes(prefixBytes + linkBytes)
	if err != nil {
		return err
	}
	prefix, intact := parseEntryPrefix(data, s.salt, start)
	if intact {
		s.result.lastBatchOffset = prefix.batchOffset
		intact, err = s.verifyEntry(&prefix)
	} else {
		err = s.skipToSalt()
	}
	scanned := extent{uint32(start), uint32(s.offset - start)}
	if intact {
		s.result.entries = append(s.result.entries, segmentLocation{prefix.segment, location{prefix.sequence, scanned}})
		s.result.links = append(s.result.links, prefix.link)
	} else {
		s.result.gaps = append(s.result.gaps, scanned)
	}
	return err
}

// skipToSalt advances by at least one byte, to where an entry may start.
func (s *scanner) skipToSalt() error {
	data, err := s.peekBytes(scanBufferBytes / 2)
	if err != nil {
		return err
	}
	salt := littleEndian.AppendUint32(nil, s.salt)
	count := bytes.Index(data[1:], salt) + 1
	if count == 0 {
		count = max(len(data)-len(salt), 1)
	}
	_, err = s.consumeBytes(int64(count))
	return err
}

// verifyEntry consumes the entry and checks its payload and its block table.
func (s *scanner) verifyEntry(prefix *entryPrefix) (bool, error) {
	if s.offset+prefix.getEntryLength() > s.length {
		s.offset = s.length
		return false, nil
	}
	headLength := int(prefix.getPrefixLength() + prefix.getTableLength())
	s.table = slices.Grow(s.table[:0], headLength)[:headLength]
	if _, err := io.ReadFull(s.reader, s.table); err != nil {
		return false, err
	}
	s.offset += int64(headLength)
	table, intact, checksum := s.table[prefix.getPrefixLength():], true, uint32(0)
	for done := int64(0); done < prefix.getPayloadLength(); done += maxUnblockedBytes {
		data, err := s.consumeBytes(min(prefix.getPayloadLength()-done, maxUnblockedBytes))
		if err != nil {
			return false, err
		}
		checksum = updateChecksum(checksum, data)
		intact = intact && (len(table) == 0 || verifyBlocks(data, table[done/blockBytes*checksumBytes:]))
	}
	return intact && checksum == prefix.checksum, nil
}
