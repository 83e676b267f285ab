package index

import (
	"encoding/binary"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The key layout; docs/formats/index.md describes the values. Integers are
// big-endian, and ^position sorts the versions of a path newest first.
//
//	0x01 epoch(4) 'b' last position(6)       a block of changes
//	0x01 epoch(4) 'p' last position(6) part(2) a part of a large block
//	0x01 epoch(4) 's' path 0x00 ^position(6) a live file at the start of the epoch
//	0x01 epoch(4) 't' path 0x00 ^position(6) an operation that wrote nothing
//	0x01 epoch(4) 'v' path 0x00 ^position(6) a put or a deletion
//	0x02 'd' path 0x00 ^position(6)          the log that deleted a path
//	0x02 'f'                                 the format
//	0x02 'l' log(4) last sequence(8)         a run of one log's positions
//	0x02 'm' position(6)                     the end of the last batch
//	0x02 'n' log(4)                          the agent's name
//	0x02 's' epoch(4)                        the file count of a complete snapshot
//
// The epoch comes first so that compactions never touch an old one again.
const (
	epochSpace  = 1
	globalSpace = 2

	blockKind    = 'b'
	partKind     = 'p'
	snapshotKind = 's'
	touchKind    = 't'
	versionKind  = 'v'
	deletionKind = 'd'
	formatKind   = 'f'
	logRunKind   = 'l'
	markerKind   = 'm'
	nameKind     = 'n'

	epochPrefixBytes = 6
	positionBytes    = 6
	maxPosition      = 1<<(8*positionBytes) - 1
)

func appendEpochPrefix(key []byte, epoch uint32, kind byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(key, epochSpace), epoch), kind)
}

func appendPosition(key []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(key, uint16(position>>32)), uint32(position))
}

// parsePosition returns the position at the end of key.
func parsePosition(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-8:]) & maxPosition
}

func appendPathVersion[T string | []byte](key []byte, path T, position uint64) []byte {
	return appendPosition(append(append(key, path...), 0), ^position)
}

// parsePathVersion splits a key of the epoch space that appendPathVersion completed.
func parsePathVersion(key []byte) (path []byte, position uint64) {
	return key[epochPrefixBytes : len(key)-positionBytes-1], maxPosition - parsePosition(key)
}

func makeGlobalKey(kind byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{globalSpace, kind}, id)
}

func makeLogRunKey(log protocol.LogID, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeGlobalKey(logRunKind, log), sequence)
}

// makeUpperBound returns the least key above all keys that start with prefix, whose last byte is not 0xff.
func makeUpperBound(prefix []byte) []byte {
	return append(prefix[:len(prefix)-1:len(prefix)-1], prefix[len(prefix)-1]+1)
}

// formatDirectory returns what every path under a normalized prefix starts with.
func formatDirectory(prefix string) string {
	if prefix == "" {
		return ""
	}
	return prefix + "/"
}

// fileRow is the value of a put's row. A deletion's value is empty.
type fileRow struct {
	entry change.Entry // Path and Version are in the key
	log   protocol.LogID
}

// Code implements codec.Value.
func (r *fileRow) Code(c *codec.Coder) {
	c.Fixed(r.entry.SHA256[:])
	codec.Uint(c, &r.entry.Mode)
	codec.Uint(c, &r.entry.Size)
	codec.Uint(c, &r.log)
	r.entry.Locator.Code(c)
}

// numberRow is a value that holds integers.
type numberRow []uint64

// Code implements codec.Value.
func (r *numberRow) Code(c *codec.Coder) { codec.Slice(c, (*[]uint64)(r), codec.Uint) }
