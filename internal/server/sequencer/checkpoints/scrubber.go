package checkpoints

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// A paced pass lasts for the lifetime of an hourly point, or longer if it would exceed maxScrubBytesPerSecond.
	maxScrubBytesPerSecond = 16 << 20
	// A batch is one task. It ends at either limit, after at least one file.
	maxBatchBytes, maxBatchFileCount = 8 << 20, 64
	// maxUrgentBatchCount batches of an urgent pass run at once.
	maxUrgentBatchCount = 8
	// maxRecordedFileCount bounds the corrupt files in the state. This term remembers the others.
	maxRecordedFileCount = 256
	// An urgent pass over a large archive counts for the removals during reuseIntervalCount intervals between restore points.
	reuseIntervalCount = 12
	// A pass's ID is its term, shifted by passTermShift, plus a counter. So the IDs of later leaders are higher.
	passTermShift = 32
)

// scrubber finds lost objects. A check lists the archive: at the start of a term, at each hourly point, and for each backup or removal.
// A pass reads every file, and leaves those that fail to the next check, since a deletion may have removed them meanwhile.
type scrubber struct {
	archiver *Archiver
	retry    retryState

	isChecking, isCheckCurrent bool
	// checkedNumber is that of the last marker whose damage is in the state. backupNumber is the highest that a backup waits for.
	checkedNumber, backupNumber uint64
	suspects                    []checkpoint.File
	// startedCheckCount numbers the checks. finishedCheckNumber is that of the last one whose result is in the state.
	startedCheckCount, finishedCheckNumber uint64

	pass       *readPass
	nextPassAt time.Duration
	// These are IDs: of the last pass that began, that `backup --verify` waits for, that has read everything, and that a check has followed.
	startedID, requestedID, finishedID, checkedID uint64
	// outdatedID is that of the last pass that began before a rebuild. It may not have read the files that the rebuild continues.
	outdatedID uint64
	// reusableID is that of the last urgent pass over a large archive, which counts until reusableUntil, or while it runs.
	reusableID    uint64
	reusableUntil time.Duration
}

type readPass struct {
	id    uint64
	files []checkpoint.File
	// An urgent pass is not paced.
	isUrgent              bool
	runningCount          int
	readBytes, totalBytes uint64
	nextBatchAt           time.Duration
}

func (s *scrubber) requestCheck() { s.isCheckCurrent = false }

// suspectDamage looks for the cause of a failing step, which may have read a lost object.
func (s *scrubber) suspectDamage() {
	s.nextPassAt = 0
	s.requestCheck()
}

func (s *scrubber) getNextID() uint64 {
	return max(s.startedID, s.archiver.Leadership.Term<<passTermShift) + 1
}

func (s *scrubber) startCheck() {
	a := s.archiver
	// A prepared checkpoint may have had its marker before the request, so the pass must include it.
	// An urgent pass is not restarted, or frequent requests would let none end.
	isRequested := s.startedID < s.requestedID && !a.hasUnfinishedCommit() && (s.pass == nil || !s.pass.isUrgent)
	startsPass := isRequested || s.startedID >= s.requestedID && s.pass == nil && a.Now >= s.nextPassAt
	if s.isCheckCurrent && !startsPass && s.checkedNumber >= s.backupNumber || a.Now < s.retry.retryAt {
		return
	}
	check := &archiveCheck{
		historyID: a.State.View.HistoryID, marker: a.marked, suspects: slices.Concat(s.suspects, a.State.Damage.CorruptFiles),
		candidates: a.rebuilder.listCandidates(), listsFiles: startsPass,
	}
	suspectCount, finishedID, lastStartedID := len(s.suspects), s.finishedID, s.startedID
	if startsPass {
		s.startedID, s.pass = max(s.getNextID(), s.requestedID), nil
	}
	s.isChecking, s.isCheckCurrent = true, true
	s.startedCheckCount++
	finish := func(err error) {
		if s.isChecking = false; err != nil {
			s.isCheckCurrent, s.startedID = false, lastStartedID
			a.isVerified = a.isVerified && !check.lacksClaim // the next cycle records the loss
			a.recordFailure(&s.retry, "the check of the archive's objects failed: "+err.Error())
			return
		}
		s.retry, s.checkedNumber, s.checkedID = retryState{}, check.marker.Number, finishedID
		s.finishedCheckNumber = s.startedCheckCount
		if startsPass {
			s.startPass(s.startedID, check.files)
		}
	}
	a.checkpoints.startTask(check.runCheck, func(err error) {
		if !a.isCurrent() {
			return
		}
		if err == nil {
			s.suspects = slices.Concat(check.damage.CorruptFiles, s.suspects[suspectCount:])
			s.recordDamage(check, finish)
		} else {
			finish(err)
		}
	})
}

// recordDamage calls finish when the state has the result of check.
func (s *scrubber) recordDamage(check *archiveCheck, finish func(error)) {
	a, damage := s.archiver, check.damage
	isDamaged := damage.AffectsLastCheckpoint()
	if isDamaged && check.marker.Number < max(a.rebuilder.lastHourly, a.rebuilder.replacedNumber) {
		check.base = nil // the check that is due decides whether the later checkpoints are damaged too
	} else {
		a.rebuilder.recordCheck(isDamaged, check.base)
		a.rebuilder.recordLostHistory(check)
	}
	damage.IsPermanent = isDamaged && a.State.Damage.IsPermanent && a.State.Damage.Description == damage.Description
	damage.CorruptFiles = damage.CorruptFiles[:min(len(damage.CorruptFiles), maxRecordedFileCount)]
	if known := a.State.Damage; known.Description == damage.Description && !known.IsCopyPending &&
		slices.Equal(known.Points, damage.Points) && slices.Equal(known.CorruptFiles, damage.CorruptFiles) {
		finish(nil)
		return
	}
	a.proposeDamage(damage, finish)
}

func (a *Archiver) proposeDamage(damage checkpoint.Damage, finish func(error)) {
	if len(damage.Points)+len(a.State.Damage.Points) > 0 {
		a.Logger.Warn("the known damage of the archive has changed", "last_checkpoint", damage.Description, "damaged_checkpoints", damage.Points)
	}
	if err := a.Propose(&state.Command{Kind: state.CommandRecordDamage, Damage: damage}, finish); err != nil {
		finish(err)
	}
}

// startPass begins at a random file, so that frequent changes of the leader leave none unread.
func (s *scrubber) startPass(id uint64, files []checkpoint.File) {
	a := s.archiver
	first := a.Random.IntN(len(files) + 1)
	s.pass = &readPass{id: id, files: slices.Concat(files[first:], files[:first]), isUrgent: id <= s.requestedID}
	for _, file := range files {
		s.pass.totalBytes += file.Size
	}
	if s.pass.isUrgent && s.pass.totalBytes > a.Limits.RereadBytes {
		s.reusableID, s.reusableUntil = id, math.MaxInt64
	}
	s.nextPassAt = a.Now + checkpoint.HourlyLifetime*a.Limits.RestorePointInterval
}

func (s *scrubber) readFiles() {
	a, pass := s.archiver, s.pass
	if pass == nil {
		return
	}
	if len(pass.files) == 0 && pass.runningCount == 0 {
		s.pass, s.finishedID, s.isCheckCurrent = nil, pass.id, s.isCheckCurrent && !pass.isUrgent
		if pass.id == s.reusableID {
			s.reusableUntil = a.Now + reuseIntervalCount*a.Limits.RestorePointInterval
		}
		return
	}
	maxRunningCount := 1
	if pass.isUrgent {
		maxRunningCount = maxUrgentBatchCount
	}
	// While checkpoints fail, a corrupt file may be the cause.
	isDue := pass.isUrgent || a.Now >= pass.nextBatchAt || a.FindFailure() != "" || a.maintenanceRetry.failure != ""
	for isDue && len(pass.files) > 0 && pass.runningCount < maxRunningCount && a.Now >= s.retry.retryAt {
		s.readBatch(pass)
	}
}

func (s *scrubber) readBatch(pass *readPass) {
	a := s.archiver
	count, byteCount := 0, uint64(0)
	for ; count < min(len(pass.files), maxBatchFileCount) && byteCount < maxBatchBytes; count++ {
		byteCount += pass.files[count].Size
	}
	batch := pass.files[:count]
	pass.files = pass.files[count:]
	pass.runningCount++
	passSeconds := (checkpoint.HourlyLifetime * a.Limits.RestorePointInterval).Seconds()
	seconds := float64(byteCount) / min(maxScrubBytesPerSecond, float64(pass.totalBytes)/passSeconds)
	pass.nextBatchAt = a.Now + time.Duration(seconds*float64(time.Second))
	var corrupt []checkpoint.File
	a.checkpoints.startTask(func(ctx context.Context, store archive.Store) (err error) {
		corrupt, err = store.FindCorruptFiles(ctx, batch)
		return err
	}, func(err error) {
		if pass.runningCount--; err != nil {
			// The batch goes last, so that one unreadable object does not end the scrub of the others.
			pass.files, pass.nextBatchAt = append(pass.files, batch...), 0
			a.recordFailure(&s.retry, "the read of the archive's objects failed: "+err.Error())
			return
		}
		s.retry, pass.readBytes = retryState{}, pass.readBytes+byteCount
		a.Totals.ScrubbedBytes += byteCount
		if s.suspects = append(s.suspects, corrupt...); len(corrupt) > 0 {
			s.requestCheck()
		}
	})
}

func (s *scrubber) describeWait(step string) string {
	if s.retry.failure != "" {
		return "a retry, because " + s.retry.failure
	}
	return step
}

// RequestCheck starts a check of the committed checkpoint or a later one. With readsFiles, a pass precedes it, which may be an earlier one
// if the archive is large.
// describeWait returns "" once State.Damage has the result.
func (c *Controller) RequestCheck(readsFiles bool) (describeWait func() string) {
	a := c.GetArchiver()
	if a == nil || a.State.Committed.Number == 0 {
		return func() string { return "" }
	}
	s, number := &a.scrubber, a.State.Committed.Number
	checkGoal, passGoal := s.startedCheckCount+1, uint64(0)
	return func() string {
		if readsFiles && passGoal <= s.outdatedID && a.marked.Number >= number {
			if passGoal = s.getNextID(); s.reusableID > s.outdatedID && a.Now < s.reusableUntil {
				passGoal = s.reusableID // the later files were read back at their upload
			}
			s.requestedID = max(s.requestedID, passGoal)
		}
		switch {
		case a.marked.Number < number || !a.isVerified:
			return "the archive: " + a.DescribeCheckpointWait()
		case s.checkedID < passGoal:
			return s.describePassWait(passGoal)
		case s.finishedCheckNumber >= checkGoal && s.checkedNumber >= number:
			return ""
		case !s.isChecking:
			s.requestCheck()
		}
		return s.describeWait("the listing of the archive")
	}
}

func (s *scrubber) describePassWait(goal uint64) string {
	if pass := s.pass; pass != nil && (pass.id >= goal || pass.isUrgent) {
		return s.describeWait(fmt.Sprintf("the read of every object: %d of %d MiB", pass.readBytes>>20, pass.totalBytes>>20))
	}
	return s.describeWait("the listing of the archive")
}

// PollScrub serves protocol.PollScrub. The goal is the ID of a pass. It waits for a rebuild, and then for another pass.
func (a *Archiver) PollScrub(goal uint64) *protocol.Progress {
	s := &a.scrubber
	isDamaged := a.State.Damage.AffectsLastCheckpoint()
	if isDamaged && goal == 0 {
		a.rebuilder.retryNow()
	}
	if goal <= s.outdatedID || goal>>passTermShift != a.Leadership.Term {
		goal = s.getNextID()
	}
	s.requestedID = max(s.requestedID, goal)
	progress := &protocol.Progress{Goal: goal, Position: a.marked.Head.Position}
	switch {
	case s.checkedID >= goal && isDamaged && !a.rebuilder.hasFailed():
		progress.WaitsFor = a.describeRebuildWait()
	case !a.State.HasCheckpoint() || s.checkedID >= goal:
	case a.marked.Number == 0 || s.startedID < goal && a.hasUnfinishedCommit():
		progress.WaitsFor = a.DescribeCheckpointWait()
	case a.State.Damage.IsCopyPending:
		progress.WaitsFor = a.describeRestoreWait()
	default:
		progress.WaitsFor = s.describePassWait(goal)
	}
	return progress
}
