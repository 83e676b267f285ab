package logstore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// An entry is one record in a log file. Integers are little-endian.
//
//	0   salt            4  the file's salt, which a scan searches for after damage
//	4   prefix checksum 4  CRC-32C of bytes 8 to 55, seeded with the entry's offset
//	8   segment         8
//	16  sequence        8
//	24  header length   4  plus linkFlag
//	28  body length     4
//	32  record checksum 4  the writer's CRC-32C of the payload
//	36  batch offset    4  the file was flushed up to here before this entry was written
//	40  link           16  the running hashes before and after the record; absent without linkFlag
//	56  block table        a CRC-32C for each block, if the payload exceeds maxUnblockedBytes
//	..  payload            the change header, then the body
const (
	prefixBytes       = 40
	linkBytes         = 16
	linkFlag          = 1 << 31
	checksumBytes     = 4
	blockBytes        = 4 << 10
	maxUnblockedBytes = 32 << 10
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	littleEndian    = binary.LittleEndian
)

func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// entryPrefix is the fixed part of an entry.
type entryPrefix struct {
	segment      protocol.SegmentID
	sequence     uint64
	headerLength uint32
	bodyLength   uint32
	checksum     uint32
	batchOffset  uint32
	// link is zero for a record that was first stored in format version 1.
	link protocol.Link
}

func newEntryPrefix(entry *Entry, batchOffset int64) entryPrefix {
	record := &entry.Record
	return entryPrefix{
		entry.Segment, record.Sequence, uint32(len(record.Header)), uint32(len(record.Body)), record.Checksum, uint32(batchOffset), record.Link,
	}
}

func (p *entryPrefix) getPrefixLength() int64 {
	if p.link.Hash == 0 {
		return prefixBytes
	}
	return prefixBytes + linkBytes
}

func (p *entryPrefix) getPayloadLength() int64 { return int64(p.headerLength) + int64(p.bodyLength) }

func (p *entryPrefix) getTableLength() int64 {
	if p.getPayloadLength() <= maxUnblockedBytes {
		return 0
	}
	return (p.getPayloadLength() + blockBytes - 1) / blockBytes * checksumBytes
}

func (p *entryPrefix) getEntryLength() int64 {
	return p.getPrefixLength() + p.getTableLength() + p.getPayloadLength()
}

func (p *entryPrefix) appendTo(buffer []byte, salt uint32, offset int64) []byte {
	start := len(buffer)
	buffer = littleEndian.AppendUint64(buffer, uint64(salt))
	buffer = littleEndian.AppendUint64(buffer, p.segment)
	buffer = littleEndian.AppendUint64(buffer, p.sequence)
	for _, field := range [...]uint32{p.headerLength, p.bodyLength, p.checksum, p.batchOffset} {
		buffer = littleEndian.AppendUint32(buffer, field)
	}
	if p.link.Hash != 0 {
		littleEndian.PutUint32(buffer[start+24:], p.headerLength|linkFlag)
		buffer = littleEndian.AppendUint64(littleEndian.AppendUint64(buffer, uint64(p.link.Previous)), uint64(p.link.Hash))
	}
	littleEndian.PutUint32(buffer[start+4:], updateChecksum(uint32(offset), buffer[start+8:]))
	return buffer
}

// parseEntryPrefix reports whether data starts with a valid prefix of an entry at offset.
func parseEntryPrefix(data []byte, salt uint32, offset int64) (entryPrefix, bool) {
	if len(data) < prefixBytes || littleEndian.Uint32(data) != salt {
		return entryPrefix{}, false
	}
	prefix := entryPrefix{
		segment: littleEndian.Uint64(data[8:]), sequence: littleEndian.Uint64(data[16:]),
		headerLength: littleEndian.Uint32(data[24:]), bodyLength: littleEndian.Uint32(data[28:]),
		checksum: littleEndian.Uint32(data[32:]), batchOffset: littleEndian.Uint32(data[36:]),
	}
	if prefix.headerLength&linkFlag != 0 && len(data) >= prefixBytes+linkBytes {
		prefix.headerLength &^= linkFlag
		prefix.link.Previous = change.RunningHash(littleEndian.Uint64(data[40:]))
		prefix.link.Hash = change.RunningHash(littleEndian.Uint64(data[48:]))
	}
	return prefix, littleEndian.Uint32(data[4:]) == updateChecksum(uint32(offset), data[8:prefix.getPrefixLength()]) &&
		prefix.headerLength <= change.MaxHeaderBytes && prefix.bodyLength <= change.MaxChangeBytes
}

// appendBlockTable appends the checksum of each block of header followed by body.
func appendBlockTable(buffer, header, body []byte) []byte {
	for len(header)+len(body) > 0 {
		headerPart := min(len(header), blockBytes)
		bodyPart := min(len(body), blockBytes-headerPart)
		buffer = littleEndian.AppendUint32(buffer, updateChecksum(updateChecksum(0, header[:headerPart]), body[:bodyPart]))
		header, body = header[headerPart:], body[bodyPart:]
	}
	return buffer
}

// verifyBlocks checks data, which starts at a block boundary, against the start of table.
func verifyBlocks(data, table []byte) bool {
	for ; len(data) > 0; table = table[checksumBytes:] {
		block := data[:min(len(data), blockBytes)]
		if updateChecksum(0, block) != littleEndian.Uint32(table) {
			return false
		}
		data = data[len(block):]
	}
	return true
}
