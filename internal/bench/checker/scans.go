package checker

import (
	"crypto/sha256"
	"math/rand/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func fingerprintDirectory(path string) uint64 { return truncateHash(sha256.Sum256([]byte(path))) }

// Children accumulates the files and subdirectories that are directly inside one directory.
type Children struct {
	fingerprintSum uint64
	lastPath       string
}

// Add adds the next child. One that is out of byte order fails the comparison.
func (c *Children) Add(child *change.DirectoryEntry) {
	switch {
	case child.Path <= c.lastPath:
		c.fingerprintSum += rand.Uint64()
	case child.IsDirectory:
		c.fingerprintSum += fingerprintDirectory(child.Path)
	default:
		c.fingerprintSum += fingerprintEntry(&child.Entry)
	}
	c.lastPath = child.Path
}

// Observe describes the complete listing of directory at position.
func (c *Children) Observe(position uint64, directory string) Observation {
	return Observation{kind: childrenObservation, position: position, path: directory, fingerprint: c.fingerprintSum}
}

func (c *comparer) checkChildren(listing *Observation) {
	if expected := c.getDirectory(listing.path).childSum; listing.fingerprint != expected {
		c.result.addViolation(WrongListing, listing.position, "the children of %q have fingerprint %016x, expected %016x",
			listing.path, listing.fingerprint, expected)
	}
}

// Diff accumulates the differences between two positions. It is right if the files that it omits are the same at both.
type Diff struct {
	oldSum, newSum uint64
	lastPath       string
}

// Add adds the next difference. One that is out of byte order, or has equal sides, fails the comparison.
func (d *Diff) Add(difference *change.Difference) {
	var fingerprints [2]uint64
	for index, side := range []*change.Entry{difference.Old, difference.New} {
		if side != nil {
			fingerprints[index] = fingerprintEntry(side)
		}
	}
	if difference.Path <= d.lastPath || fingerprints[0] == fingerprints[1] {
		fingerprints[0] = rand.Uint64()
	}
	d.oldSum, d.newSum, d.lastPath = d.oldSum+fingerprints[0], d.newSum+fingerprints[1], difference.Path
}

// Observe describes both sides of the complete diff of directory.
func (d *Diff) Observe(from, to uint64, directory string) [2]Observation {
	id := rand.Uint64()
	return [2]Observation{
		{kind: diffObservation, position: from, path: directory, fingerprint: d.oldSum, detail: id},
		{kind: diffObservation, position: to, path: directory, fingerprint: d.newSum, detail: id},
	}
}

func (c *comparer) checkDiffSide(side *Observation) {
	unchangedSum := c.getDirectory(side.path).fingerprintSum - side.fingerprint
	expected, isSecond := c.unchangedSums[side.detail]
	if !isSecond {
		c.unchangedSums[side.detail] = unchangedSum
		return
	}
	delete(c.unchangedSums, side.detail)
	if c.result.DiffCount++; unchangedSum != expected {
		c.result.addViolation(WrongDiff, side.position, "a diff of %q that ends here omits a change, or has a wrong entry", side.path)
	}
}
