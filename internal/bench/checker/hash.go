package checker

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// This file implements the hash definitions a second time, on purpose: a bug in
// package change must not cancel out. A fingerprint is the first 64 bits of a
// SHA-256 value, which is enough to detect faults and keeps record files small.

// hashInput builds the input of a hash.
type hashInput []byte

const hashInputCapacity = 256

func (input hashInput) addByte(value byte) hashInput { return append(input, value) }

func (input hashInput) addNumber(value uint64) hashInput { return binary.AppendUvarint(input, value) }

func (input hashInput) addText(text string) hashInput {
	return append(input.addNumber(uint64(len(text))), text...)
}

func (input hashInput) addHash(hash *change.Hash) hashInput { return append(input, hash[:]...) }

func (input hashInput) computeHash() change.Hash { return sha256.Sum256(input) }

func truncateHash(hash change.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func hashRequest(header *change.Header) change.Hash {
	var flags byte
	if header.RequiresPrevious {
		flags = 1
	}
	input := make(hashInput, 0, hashInputCapacity).addByte(flags).addText(header.Message)
	for index := range header.Operations {
		operation := &header.Operations[index]
		input = input.addByte(byte(operation.Kind)).addText(operation.Path)
		input = input.addNumber(operation.BaseVersion).addNumber(operation.BaseSequence)
		if operation.Kind == change.Put {
			input = input.addByte(byte(operation.Mode)).addHash(&operation.SHA256)
		}
	}
	return input.computeHash()
}

func hashHistory(previous *change.Hash, receipt *change.Receipt, requestHash *change.Hash) change.Hash {
	input := make(hashInput, 0, hashInputCapacity).addHash(previous).addText(receipt.Agent)
	return input.addNumber(receipt.Sequence).addByte(byte(receipt.Status)).addHash(requestHash).computeHash()
}

func hashTreeTerm(path string, mode change.Mode, content *change.Hash) change.Hash {
	return append(make(hashInput, 0, hashInputCapacity).addByte(byte(mode)).addHash(content), path...).computeHash()
}

// treeSum is a 256-bit sum in 32-bit limbs, most significant first. Carries are
// propagated only by getDigest, so adding and subtracting are the same loop.
type treeSum [8]int64

func (sum *treeSum) addTerm(term *change.Hash, sign int64) {
	for index := range sum {
		sum[index] += sign * int64(binary.BigEndian.Uint32(term[4*index:]))
	}
}

func (sum *treeSum) getDigest() (digest change.Hash) {
	var carry int64
	for index := len(sum) - 1; index >= 0; index-- {
		carry += sum[index]
		binary.BigEndian.PutUint32(digest[4*index:], uint32(carry))
		carry >>= 32
	}
	return digest
}

// FingerprintRequest identifies what an agent sent: every field but the time and
// the content encodings. The caller computes each put's SHA256 from its own bytes.
func FingerprintRequest(header *change.Header) uint64 { return truncateHash(hashRequest(header)) }

func fingerprintConflicts(conflicts []change.Conflict) uint64 {
	if len(conflicts) == 0 {
		return 0
	}
	input := make(hashInput, 0, hashInputCapacity)
	for _, conflict := range conflicts {
		input = input.addText(conflict.Path).addByte(byte(conflict.Reason)).addNumber(conflict.Position).addText(conflict.Agent)
	}
	return truncateHash(input.computeHash())
}

// fingerprintDelivery covers a change that a follower received after previousPosition.
func fingerprintDelivery(previousPosition uint64, published *change.Published, requestFingerprint uint64) uint64 {
	input := make(hashInput, 0, hashInputCapacity).addNumber(previousPosition).addNumber(published.Position)
	input = input.addText(published.Agent).addNumber(published.Sequence).addByte(byte(published.Status))
	input = input.addNumber(fingerprintConflicts(published.Conflicts)).addHash(&published.HistoryHash).addHash(&published.TreeDigest)
	if published.Status != change.StatusInvalid {
		input = input.addNumber(requestFingerprint)
		for index := range published.Operations {
			input = input.addNumber(published.Operations[index].Size)
		}
	}
	return truncateHash(input.computeHash())
}

// fingerprintVersion covers a whole tree entry, given its tree digest term.
func fingerprintVersion(term *change.Hash, version, size uint64) uint64 {
	return truncateHash(make(hashInput, 0, hashInputCapacity).addHash(term).addNumber(version).addNumber(size).computeHash())
}

func fingerprintEntry(entry *change.Entry) uint64 {
	term := hashTreeTerm(entry.Path, entry.Mode, &entry.SHA256)
	return fingerprintVersion(&term, entry.Version, entry.Size)
}
