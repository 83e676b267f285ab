package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// pointObserver requires that the objects of each marked checkpoint stay while it is restorable, and for the grace period after that.
type pointObserver struct {
	simulation *simulation
	marker     checkpoint.Marker
	// graceEnds has, in ascending order, the checkpoints that are no longer restorable.
	graceEnds []graceEnd
	// pins has the checkpoint of each owner.
	pins map[string]uint64
	// firstPurgedPosition is the least argument of recordPurge, if hasPurge is set.
	firstPurgedPosition uint64
	hasPurge            bool
}

type graceEnd struct {
	number uint64
	time   time.Duration
}

// recordPurge precedes a request that may drop the restore points from position on.
func (o *pointObserver) recordPurge(position uint64) {
	if !o.hasPurge || position < o.firstPurgedPosition {
		o.firstPurgedPosition, o.hasPurge = position, true
	}
}

// observeMarker takes the archive's newest marker, which has just been created.
func (o *pointObserver) observeMarker() {
	s := o.simulation
	next, err := s.checkpoints.getStore().ReadNewestMarker(context.Background())
	panicOnError(err)
	grace := time.Duration(float64(s.scenario.limits.sequencer.RestorePointInterval) / (1 + s.scenario.clockSpread/2))
	isPurge := next.RestorePoints.PurgeGeneration > o.marker.RestorePoints.PurgeGeneration
	for _, point := range o.marker.ListRestorable() {
		if slices.ContainsFunc(next.ListRestorable(), func(other checkpoint.RestorePoint) bool { return other.Number == point.Number }) {
			continue
		}
		age := time.Duration(next.RestorePoints.ClockMilliseconds-point.ClockMilliseconds) * time.Millisecond
		isYoung := age < checkpoint.BackupLifetime*s.scenario.limits.sequencer.RestorePointInterval
		if isPurge && point.IsBackup && isYoung && point.Head.Position < o.firstPurgedPosition {
			s.fail("a purge from position %d on dropped the backup at position %d", o.firstPurgedPosition, point.Head.Position)
		}
		if o.graceEnds = append(o.graceEnds, graceEnd{point.Number, s.now + grace}); point.IsHourly || point.IsBackup {
			s.countPath(droppedPointPath)
		}
	}
	if o.marker = next; isPurge {
		o.graceEnds = nil
	}
}

// listRequired returns the numbers of the checkpoints whose objects must exist.
func (o *pointObserver) listRequired() (numbers []uint64) {
	o.graceEnds = slices.DeleteFunc(o.graceEnds, func(end graceEnd) bool { return end.time <= o.simulation.now })
	for _, end := range o.graceEnds {
		numbers = append(numbers, end.number)
	}
	for _, point := range o.marker.ListRestorable() {
		numbers = append(numbers, point.Number)
	}
	return append(numbers, slices.Sorted(maps.Values(o.pins))...)
}
