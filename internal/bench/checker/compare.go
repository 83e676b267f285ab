package checker

import (
	"github.com/civet-labs/cutlog/internal/model/change"
)

// saveKey identifies a save without an outcome. The fingerprint is part of it
// because a sequence that was never stored can be used again by another change.
type saveKey struct {
	agent       *agentState
	sequence    uint64
	fingerprint uint64
}

// comparer compares client observations with the model at their position.
type comparer struct {
	*model
	// The last replayed change. published is nil at position 0.
	published   *change.Published
	agent       *agentState
	fingerprint uint64
	isMatched   bool
	// pendingSaves holds the saves without an outcome that the replay has not met yet.
	pendingSaves map[saveKey]Observation
	// pendingAbsences holds, by path, the absences that only a later delete can explain.
	pendingAbsences map[string][]Observation
	// deliverySum is the fingerprint sum of a follower from position 0. Each
	// follower's own sum differs from it by a constant, its entry in followerOffsets.
	deliverySum     uint64
	followerOffsets map[uint64]followerOffset
	// unchangedSums holds, by ID, the fingerprint sum of the files that a diff omits, from its first side until its second.
	unchangedSums map[uint64]uint64
}

type followerOffset struct{ position, sumDifference uint64 }

func newComparer(result *Result) comparer {
	return comparer{
		model: newModel(result), pendingSaves: map[saveKey]Observation{},
		pendingAbsences: map[string][]Observation{}, followerOffsets: map[uint64]followerOffset{}, unchangedSums: map[uint64]uint64{},
	}
}

// beginChange replays published. The observations at its position follow, then endChange.
func (c *comparer) beginChange(published *change.Published) {
	c.published, c.isMatched = published, false
	c.agent, c.fingerprint = c.replayChange(published)
	c.deliverySum += fingerprintDelivery(published.Position-1, published, c.fingerprint)
	for index := range published.Operations {
		if operation := &published.Operations[index]; operation.Kind == change.Delete && published.Status == change.StatusApplied {
			c.resolveAbsences(operation.Path, published.Position)
		}
	}
}

func (c *comparer) endChange() {
	if c.isMatched || !c.agent.isRecorded {
		return
	}
	key := saveKey{c.agent, c.published.Sequence, c.fingerprint}
	if pending, found := c.pendingSaves[key]; found {
		delete(c.pendingSaves, key)
		c.checkRealTimeOrder(&pending)
		return
	}
	c.result.addViolation(UnexpectedChange, c.head.Position,
		"agent %s sequence %d was refused, never sent, or has a receipt with another position", c.agent.name, c.published.Sequence)
}

func (c *comparer) checkObservation(observation *Observation, agent *agentState) {
	switch observation.kind {
	case saveObservation:
		c.result.SaveCount++
		c.checkSave(observation, agent)
	case headObservation:
		c.result.HeadCount++
		c.checkHead(observation)
	case readObservation:
		c.result.ReadCount++
		c.checkRead(observation)
	case listingObservation, archiveObservation:
		c.result.ListingCount++
		c.checkListing(observation)
	case childrenObservation:
		c.result.ListingCount++
		c.checkChildren(observation)
	case diffObservation:
		c.checkDiffSide(observation)
	case absenceObservation:
		c.result.ReadCount++
		if c.findLiveFile(observation.path) != nil {
			c.pendingAbsences[observation.path] = append(c.pendingAbsences[observation.path], *observation)
		}
	case followObservation:
		c.checkFollower(observation)
	}
}

func (c *comparer) checkSave(save *Observation, agent *agentState) {
	if save.position == 0 {
		c.pendingSaves[saveKey{agent, save.sequence, save.fingerprint}] = *save
		return
	}
	published := c.published
	if agent != c.agent || save.sequence != published.Sequence {
		c.result.addViolation(WrongReceipt, save.position,
			"a receipt gave this position to agent %s sequence %d, the history has agent %s sequence %d",
			agent.name, save.sequence, published.Agent, published.Sequence)
		return
	}
	c.isMatched = true
	c.checkRealTimeOrder(save)
	if save.fingerprint != c.fingerprint {
		c.result.addViolation(WrongContent, save.position, "agent %s sequence %d differs from what was sent", agent.name, save.sequence)
	}
	if save.status != published.Status || save.detail != fingerprintConflicts(published.Conflicts) {
		c.result.addViolation(WrongReceipt, save.position, "the receipt (status %s) differs from the history (status %s, conflicts %v)",
			save.status, published.Status, published.Conflicts)
	}
}

func (c *comparer) checkRealTimeOrder(save *Observation) {
	if c.head.Position <= save.seenPosition {
		c.result.addViolation(RealTimeOrder, c.head.Position, "agent %s sent sequence %d after it had seen position %d",
			c.agent.name, save.sequence, save.seenPosition)
	}
}

func (c *comparer) checkHead(head *Observation) {
	if head.position < head.seenPosition {
		c.result.addViolation(RealTimeOrder, head.position, "a head query returned this position after the client had seen position %d",
			head.seenPosition)
	}
	if head.fingerprint != truncateHash(c.head.HistoryHash) || head.detail != truncateHash(c.head.TreeDigest) {
		c.result.addViolation(WrongHead, head.position, "a client saw history hash %016x and tree digest %016x, expected %s and %s",
			head.fingerprint, head.detail, c.head.HistoryHash, c.head.TreeDigest)
	}
}

func (c *comparer) checkRead(read *Observation) {
	switch file := c.findLiveFile(read.path); {
	case file == nil && read.detail != 0:
		c.result.addViolation(WrongRead, read.position, "a read returned %q, expected it to be absent", read.path)
	case file != nil && read.fingerprint != file.fingerprint:
		c.result.addViolation(WrongRead, read.position, "a read of %q (found: %t) did not return version %d",
			read.path, read.detail != 0, file.position)
	}
}

func (c *comparer) checkListing(listing *Observation) {
	expected := c.getDirectory(listing.path)
	if listing.kind == archiveObservation {
		expected.fingerprintSum = expected.termSum
	}
	if listing.detail != expected.fileCount || listing.fingerprint != expected.fingerprintSum {
		c.result.addViolation(WrongListing, listing.position, "a listing of %q has %d entries with fingerprint %016x, expected %d with %016x",
			listing.path, listing.detail, listing.fingerprint, expected.fileCount, expected.fingerprintSum)
	}
}

// resolveAbsences checks the pending absences of path. deletePosition is 0 if the history ends without a delete.
func (c *comparer) resolveAbsences(path string, deletePosition uint64) {
	for _, absence := range c.pendingAbsences[path] {
		if deletePosition == 0 || deletePosition > absence.detail {
			c.result.addViolation(WrongRead, absence.position, "a read did not find %q, which existed throughout the read", path)
		}
	}
	delete(c.pendingAbsences, path)
}

func (c *comparer) checkFollower(follower *Observation) {
	offset := followerOffset{follower.position, c.deliverySum - follower.fingerprint}
	if previous, found := c.followerOffsets[follower.detail]; found {
		if c.result.FollowedCount += offset.position - previous.position; offset.sumDifference != previous.sumDifference {
			c.result.addViolation(WrongFollow, offset.position, "a follower got other changes after position %d", previous.position)
		}
	}
	c.followerOffsets[follower.detail] = offset
}

// checkUnreached reports an observation whose position is beyond the head.
func (c *comparer) checkUnreached(observation *Observation, agent *agentState) {
	if agent != nil {
		c.result.addViolation(LostChange, observation.position, "agent %s sequence %d has a receipt, but the head is %d",
			agent.name, observation.sequence, c.head.Position)
	} else {
		c.result.addViolation(WrongHead, observation.position, "a client saw this position, but the head is %d", c.head.Position)
	}
}

// listUnpublishedSaves returns the acknowledged saves that the replay has not met.
func (c *comparer) listUnpublishedSaves() (keys []saveKey) {
	for key, save := range c.pendingSaves {
		if save.status == change.StatusDurable {
			keys = append(keys, key)
		}
	}
	return keys
}
