package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// digestChunkBytes bounds one call of SipHash, which cannot be preempted.
const digestChunkBytes = 256 << 10

// digest is a secret 128-bit SipHash value, and the key of the next input. A writer can choose its
// checksums, but without the cluster key it cannot search for a collision. So 64 bits suffice for a running hash.
type digest struct{ low, high uint64 }

func deriveHashKey(grantKey []byte) digest {
	derivation := hmac.New(sha256.New, grantKey)
	derivation.Write([]byte("cutlog running hash\x00"))
	key := derivation.Sum(nil)
	return digest{binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])}
}

// addRecord returns the digest of record's bytes under the key d.
func (d digest) addRecord(record *protocol.Record) digest {
	for _, data := range [...][]byte{record.Header, record.Body} {
		for chunk := range slices.Chunk(data, digestChunkBytes) {
			d.low, d.high = siphash.Hash128(d.low, d.high, chunk)
		}
	}
	return d
}

// computeLink continues the running hash previous with the record whose digest is d.
func (d digest) computeLink(segment protocol.SegmentID, previous change.RunningHash) protocol.Link {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], segment)
	binary.LittleEndian.PutUint64(input[8:], uint64(previous))
	return protocol.Link{Previous: previous, Hash: change.RunningHash(max(siphash.Hash(d.low, d.high, input[:]), 1))}
}
