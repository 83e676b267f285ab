package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// SignedTailBytes is what a SignedTail adds to the payload size of a message.
const SignedTailBytes = 32

// SignedTail is one replica's acknowledgement of a segment through Tail. With two
// of them a writer proves its segment's end, even if every replica is down.
type SignedTail struct {
	Segment SegmentID
	Tail    uint64
	Hash    change.RunningHash
	MAC     [8]byte
}

// Code implements codec.Value.
func (t *SignedTail) Code(c *codec.Coder) {
	codec.Uint(c, &t.Segment)
	codec.Uint(c, &t.Tail)
	t.Hash.Code(c)
	c.Fixed(t.MAC[:])
}

// TailSigner signs for one boot of one log server. It is not safe for concurrent use.
// Every message is exactly two blocks, so CBC-MAC is secure.
type TailSigner struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

// NewTailSigner derives the key of replica from the cluster's grant key.
func NewTailSigner(grantKey []byte, replica Replica) *TailSigner {
	derivation := hmac.New(sha256.New, grantKey)
	derivation.Write(codec.Append([]byte("cutlog tail\x00"), &replica))
	block, err := aes.NewCipher(derivation.Sum(nil))
	if err != nil {
		panic(err) // 32 bytes is a valid key size
	}
	return &TailSigner{cipher: block}
}

// SignTail returns the acknowledgement of segment through tail, where the running hash is hash.
func (s *TailSigner) SignTail(segment SegmentID, tail uint64, hash change.RunningHash) SignedTail {
	binary.BigEndian.PutUint64(s.block[:8], segment)
	binary.BigEndian.PutUint64(s.block[8:], tail)
	s.cipher.Encrypt(s.block[:], s.block[:])
	binary.BigEndian.PutUint64(s.block[:8], binary.BigEndian.Uint64(s.block[:8])^uint64(hash))
	s.cipher.Encrypt(s.block[:], s.block[:])
	return SignedTail{segment, tail, hash, [8]byte(s.block[:8])}
}

// VerifyTail reports whether this signer's replica has signed signed.
func (s *TailSigner) VerifyTail(signed SignedTail) bool {
	expected := s.SignTail(signed.Segment, signed.Tail, signed.Hash)
	return subtle.ConstantTimeCompare(expected.MAC[:], signed.MAC[:]) == 1
}
