package checker

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

type observationKind uint8

const (
	saveObservation observationKind = iota + 1
	headObservation
	readObservation
	listingObservation
)

// Observation is something that a client sent and got back, reduced to what the
// replay needs when it reaches position.
type Observation struct {
	kind observationKind
	// position is 0 for a save without an outcome.
	position uint64
	// seenPosition is the highest position that the client had seen before it
	// sent a save or a head query.
	seenPosition uint64
	// fingerprint covers the request, the history hash, the entry or the listed entries.
	fingerprint uint64
	// detail covers a save's conflicts or a head's tree digest, or counts the files of a read or a listing.
	detail   uint64
	sequence uint64
	agent    AgentIndex
	// status is 0 for a save without any answer.
	status change.Status
	path   string
}

// AgentIndex identifies an agent within one record file.
type AgentIndex uint32

// ObserveSave describes a save that was not refused. The outcome is zero if the
// save got no answer. A refused save needs no observation: any change of a
// recorded agent that matches no observation is a violation.
func ObserveSave(agent AgentIndex, sequence, requestFingerprint, seenPosition uint64, outcome change.Outcome) Observation {
	return Observation{
		kind: saveObservation, position: outcome.Position, seenPosition: seenPosition, fingerprint: requestFingerprint,
		detail: fingerprintConflicts(outcome.Conflicts), sequence: sequence, agent: agent, status: outcome.Status,
	}
}

// ObserveHead describes the answer to a head query, or a change that a follower received.
func ObserveHead(head change.Head, seenPosition uint64) Observation {
	return Observation{
		kind: headObservation, position: head.Position, seenPosition: seenPosition,
		fingerprint: truncateHash(head.HistoryHash), detail: truncateHash(head.TreeDigest),
	}
}

// ObserveRead describes a file read at position. entry.Version is 0 if the file
// was absent. The size and the hash are taken from content, not from entry.
func ObserveRead(position uint64, path string, entry change.Entry, content []byte) Observation {
	observation := Observation{kind: readObservation, position: position, path: path}
	if entry.Version != 0 {
		entry.Path, entry.Size, entry.SHA256 = path, uint64(len(content)), sha256.Sum256(content)
		observation.fingerprint, observation.detail = fingerprintEntry(&entry), 1
	}
	return observation
}

// Listing accumulates the entries of one directory listing.
type Listing struct {
	fingerprintSum uint64
	fileCount      uint64
	lastPath       string
}

// Add adds the next entry.
func (l *Listing) Add(entry *change.Entry) {
	// An entry that is out of byte order is counted but not summed, which fails the comparison.
	if entry.Path > l.lastPath {
		l.fingerprintSum += fingerprintEntry(entry)
	}
	l.fileCount++
	l.lastPath = entry.Path
}

// Observe describes the complete listing of prefix at position.
func (l *Listing) Observe(position uint64, prefix string) Observation {
	return Observation{kind: listingObservation, position: position, path: prefix, fingerprint: l.fingerprintSum, detail: l.fileCount}
}

// observationCodec codes a sorted run of observations, each position as a
// difference from the one before.
type observationCodec struct {
	Observation
	previousPosition uint64
}

// Code implements codec.Value.
func (o *observationCodec) Code(c *codec.Coder) {
	positionDelta := o.position - o.previousPosition
	var fingerprint [8]byte
	binary.BigEndian.PutUint64(fingerprint[:], o.fingerprint)
	codec.Uint(c, &o.kind)
	codec.Uint(c, &positionDelta)
	c.Fixed(fingerprint[:])
	codec.Uint(c, &o.detail)
	o.position, o.fingerprint = o.previousPosition+positionDelta, binary.BigEndian.Uint64(fingerprint[:])
	o.previousPosition = o.position
	if o.kind == readObservation || o.kind == listingObservation {
		c.String(&o.path)
		return
	}
	seenDistance := o.position - o.seenPosition // wraps around if the position is 0
	codec.Uint(c, &seenDistance)
	o.seenPosition = o.position - seenDistance
	codec.Uint(c, &o.agent)
	codec.Uint(c, &o.sequence)
	codec.Uint(c, &o.status)
}
