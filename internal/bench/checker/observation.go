package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

type observationKind uint8

const (
	saveObservation observationKind = iota + 1
	headObservation
	readObservation
	listingObservation
	archiveObservation
	absenceObservation
	followObservation
	childrenObservation
	diffObservation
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
	// It is the last possible position of an absence, and the ID of a follower or a diff.
	detail   uint64
	sequence uint64
	agent    AgentIndex
	// status is 0 for a save without any response.
	status change.Status
	path   string
}

// AgentIndex identifies an agent within one record file.
type AgentIndex uint32

// ObserveSave describes a save that was not refused. The outcome is zero if the
// save got no response. A refused save needs no observation: any change of a
// recorded agent that matches no observation is a violation.
func ObserveSave(agent AgentIndex, sequence, requestFingerprint, seenPosition uint64, outcome change.Outcome) Observation {
	return Observation{
		kind: saveObservation, position: outcome.Position, seenPosition: seenPosition, fingerprint: requestFingerprint,
		detail: fingerprintConflicts(outcome.Conflicts), sequence: sequence, agent: agent, status: outcome.Status,
	}
}

// ObserveHead describes the response to a head query.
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
		entry.Path = path
		observation.fingerprint, observation.detail = fingerprintEntry(describeContent(entry, content)), 1
	}
	return observation
}

func describeContent(entry change.Entry, content []byte) *change.Entry {
	entry.Size, entry.SHA256 = uint64(len(content)), sha256.Sum256(content)
	return &entry
}

// ObserveHeadRead describes a read at the head or at latest that found a file. The response names no position, but the
// version must have been current at or after seenPosition, which the client had seen before it sent the read.
func ObserveHeadRead(seenPosition uint64, path string, entry change.Entry, content []byte) Observation {
	return ObserveRead(max(seenPosition, entry.Version), path, entry, content)
}

// ObserveAbsence describes a read at the head or at latest that found no file. path must
// have been absent at some position from seenPosition through lastPosition.
func ObserveAbsence(seenPosition, lastPosition uint64, path string) Observation {
	return Observation{kind: absenceObservation, position: seenPosition, detail: lastPosition, path: path}
}

// Listing accumulates the entries of one directory listing.
type Listing struct {
	// IsArchive means that the entries have no versions.
	IsArchive      bool
	fingerprintSum uint64
	fileCount      uint64
	lastPath       string
}

// Add adds the next entry.
func (l *Listing) Add(entry *change.Entry) {
	// An entry that is out of byte order is counted but not summed, which fails the comparison.
	switch {
	case entry.Path <= l.lastPath:
	case l.IsArchive:
		l.fingerprintSum += truncateHash(hashTreeTerm(entry.Path, entry.Mode, &entry.SHA256))
	default:
		l.fingerprintSum += fingerprintEntry(entry)
	}
	l.fileCount++
	l.lastPath = entry.Path
}

// AddFile adds the next entry, with the size and the hash of content.
func (l *Listing) AddFile(entry change.Entry, content []byte) { l.Add(describeContent(entry, content)) }

// GetFileCount returns the number of entries so far.
func (l *Listing) GetFileCount() int { return int(l.fileCount) }

// Observe describes the complete listing of prefix at position.
func (l *Listing) Observe(position uint64, prefix string) Observation {
	kind := listingObservation
	if l.IsArchive {
		kind = archiveObservation
	}
	return Observation{kind: kind, position: position, path: prefix, fingerprint: l.fingerprintSum, detail: l.fileCount}
}

// Follower accumulates the events of one unfiltered follow. Two of its observations
// cover every change between them, so the first must precede the first change.
type Follower struct{ id, position, fingerprintSum uint64 }

// NewFollower returns a Follower that expects the changes after position.
func NewFollower(position uint64) *Follower { return &Follower{id: rand.Uint64(), position: position} }

// AddChange adds the next change.
func (f *Follower) AddChange(published *change.Published) {
	f.fingerprintSum += fingerprintDelivery(f.position, published, FingerprintRequest(&published.Header))
	f.position = published.Position
}

// AddProgress adds the claim that every change through position was delivered.
func (f *Follower) AddProgress(position uint64) { f.position = max(f.position, position) }

// GetPosition returns the position of the last event.
func (f *Follower) GetPosition() uint64 { return f.position }

// Observe describes the events so far.
func (f *Follower) Observe() Observation {
	return Observation{kind: followObservation, position: f.position, fingerprint: f.fingerprintSum, detail: f.id}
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
	if o.kind >= readObservation {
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
