package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The lifetimes are multiples of the interval between hourly points, which is also the grace period before a deletion.
const (
	HourlyLifetime = 24
	BackupLifetime = 7 * HourlyLifetime
	// MaxBackupCount bounds the size of a marker. A further backup drops the oldest.
	MaxBackupCount = 100
)

// RestorePoint is a checkpoint whose objects stay in the archive after later checkpoints.
type RestorePoint struct {
	Checkpoint
	// ClockMilliseconds is that of RestorePoints when the point was made.
	ClockMilliseconds uint64
	// A point with both flags is hourly for its first day.
	IsHourly, IsBackup bool
	// DroppedBy is the number of the checkpoint that ended its retention, or 0. Its objects then stay for the grace period.
	DroppedBy uint64
}

// Code implements codec.Value.
func (p *RestorePoint) Code(c *codec.Coder) {
	p.Checkpoint.Code(c)
	codec.Uint(c, &p.ClockMilliseconds)
	c.Bool(&p.IsHourly)
	c.Bool(&p.IsBackup)
	codec.Uint(c, &p.DroppedBy)
}

// RestorePoints says what a checkpoint keeps of its predecessors. It is immutable.
//
// **An object may be deleted only if its attempt is at most Horizon, and neither the checkpoint nor one of Points names it.**
// No later checkpoint or point names such an object, so a deposed leader may still delete it.
type RestorePoints struct {
	// ClockMilliseconds sums the times from each marker to the next manifest, on the leaders' monotonic clocks.
	// It never exceeds the real time, so neither a jump of a wall clock nor a stop of the cluster expires a point.
	ClockMilliseconds uint64
	// Horizon is the number of the last hourly point that is older than the grace period, or that purged, or 0.
	Horizon uint64
	// PurgeGeneration is the last of cluster.Retention whose content no point has.
	PurgeGeneration uint64
	// Points ascend by number.
	Points []RestorePoint
}

// Code implements codec.Value.
func (r *RestorePoints) Code(c *codec.Coder) {
	for _, field := range []*uint64{&r.ClockMilliseconds, &r.Horizon, &r.PurgeGeneration} {
		codec.Uint(c, field)
	}
	codec.Values(c, &r.Points)
}

// Marker is the record that commits a checkpoint in the archive.
type Marker struct {
	Checkpoint
	RestorePoints RestorePoints
}

// Code implements codec.Value.
func (m *Marker) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.RestorePoints.Code(c)
}

// NewRestoredMarker returns the first marker of the archive into which restored was copied.
func NewRestoredMarker(restored Checkpoint) Marker {
	points := []RestorePoint{{Checkpoint: restored, IsHourly: true}}
	return Marker{restored, RestorePoints{Horizon: restored.Number, Points: points}}
}

// ListProtected returns the checkpoints whose objects must stay, in ascending order. The last is that of m.
func (m *Marker) ListProtected() (protected []Checkpoint) {
	for _, point := range m.RestorePoints.Points {
		protected = append(protected, point.Checkpoint)
	}
	return slices.Compact(append(protected, m.Checkpoint))
}

// ListRestorable returns the retained points in ascending order. The last is the checkpoint of m, whether or not it is a point.
func (m *Marker) ListRestorable() []RestorePoint {
	points := slices.DeleteFunc(slices.Clone(m.RestorePoints.Points), func(point RestorePoint) bool { return point.DroppedBy != 0 })
	if m.Number != 0 && (len(points) == 0 || points[len(points)-1].Number != m.Number) {
		points = append(points, RestorePoint{Checkpoint: m.Checkpoint})
	}
	return points
}

// ListByPreference is ListRestorable in the order in which a restore tries the points of one position:
// backups first, then those that collections have taken the least from, then the newest.
func (m *Marker) ListByPreference() []RestorePoint {
	points := m.ListRestorable()
	slices.SortFunc(points, func(a, b RestorePoint) int {
		if a.IsBackup == b.IsBackup {
			return cmp.Or(cmp.Compare(a.RetentionGeneration, b.RetentionGeneration), cmp.Compare(b.Number, a.Number))
		} else if a.IsBackup {
			return -1
		}
		return 1
	})
	return points
}

// PointPlan has what determines the restore points of the next checkpoint.
type PointPlan struct {
	Next Checkpoint
	// Elapsed is the time since the previous marker, or less.
	Elapsed, Interval time.Duration
	// IsRebuilt means that Next continues an earlier checkpoint than its predecessor, and so names objects that its predecessor does not.
	IsBackup, IsRebuilt bool
	Purges              cluster.Purges
	Damage              Damage
}

func (p *PointPlan) isNextDamaged() bool { return p.Damage.AffectsLastCheckpoint() && !p.IsRebuilt }

// IsHourlyDue reports whether a checkpoint after elapsed would become an hourly point.
func (r *RestorePoints) IsHourlyDue(elapsed, interval time.Duration) bool {
	last := r.findLastHourly()
	return last.Number == 0 || r.getAge(last)+elapsed >= interval
}

// GetHorizonAge returns the age of the point at Horizon. It is below the grace period only after a purge or a restore.
func (r *RestorePoints) GetHorizonAge() time.Duration {
	if index := slices.IndexFunc(r.Points, func(point RestorePoint) bool { return point.Number == r.Horizon }); index >= 0 {
		return r.getAge(r.Points[index])
	}
	return r.getAge(RestorePoint{})
}

func (r *RestorePoints) findLastHourly() RestorePoint {
	for _, point := range slices.Backward(r.Points) {
		if point.IsHourly {
			return point
		}
	}
	return RestorePoint{}
}

func (r *RestorePoints) getAge(point RestorePoint) time.Duration {
	return time.Duration(r.ClockMilliseconds-point.ClockMilliseconds) * time.Millisecond
}

// Advance returns the restore points of plan.Next, whose predecessor has r.
func (r *RestorePoints) Advance(plan PointPlan) RestorePoints {
	next := *r
	// After an outage of the archive, the earlier points must not all expire at once.
	next.ClockMilliseconds += uint64(min(plan.Elapsed, plan.Interval).Milliseconds())
	next.Points = slices.Clone(r.Points)
	added := RestorePoint{
		Checkpoint: plan.Next, ClockMilliseconds: next.ClockMilliseconds,
		IsHourly: plan.IsRebuilt || next.IsHourlyDue(0, plan.Interval), IsBackup: plan.IsBackup,
	}
	// A damaged checkpoint cannot replace the points, from which it may yet be rebuilt.
	if purged := plan.Purges.GetGeneration(); r.PurgeGeneration < purged && purged <= plan.Next.CollectedGeneration && !plan.isNextDamaged() {
		next.purgePoints(plan, &added)
	}
	if added.IsHourly || added.IsBackup {
		next.Points = append(next.Points, added)
	}
	next.dropExpiredPoints(plan)
	return next
}

// purgePoints replaces by added the points that may have the purged content.
// A damaged point may hide which objects it names, and so keep those of every earlier attempt, whatever it has collected.
func (r *RestorePoints) purgePoints(plan PointPlan, added *RestorePoint) {
	r.Points = slices.DeleteFunc(r.Points, func(point RestorePoint) bool {
		if slices.Contains(plan.Damage.Points, point.Number) {
			point.CollectedGeneration = 0
		}
		isPurged := plan.Purges.AffectsCheckpoint(point.Head.Position, point.CollectedGeneration)
		added.IsBackup = added.IsBackup || isPurged && point.IsBackup
		return isPurged
	})
	r.Horizon, r.PurgeGeneration, added.IsHourly = added.Number, plan.Purges.GetGeneration(), true
}

func (r *RestorePoints) dropExpiredPoints(plan PointPlan) {
	backupCount, needsIntactPoint := 0, plan.isNextDamaged()
	for index := range slices.Backward(r.Points) {
		point := &r.Points[index]
		age := r.getAge(*point)
		if point.IsHourly && age >= plan.Interval {
			r.Horizon = max(r.Horizon, point.Number)
		}
		if needsIntactPoint && point.DroppedBy == 0 && !plan.Damage.AffectsCheckpoint(point.Number) {
			needsIntactPoint = false // it is the last that can be restored, so it stays
			continue
		}
		point.IsBackup = point.IsBackup && age < BackupLifetime*plan.Interval && backupCount < MaxBackupCount
		if point.IsBackup {
			backupCount++
		} else if point.DroppedBy == 0 && (!point.IsHourly || age >= HourlyLifetime*plan.Interval) {
			point.DroppedBy = plan.Next.Number
		}
	}
	// The last hourly point, and the later attempts, have every object of a later point until that one is older than the grace period.
	lastHourly := r.findLastHourly().Number
	r.Points = slices.DeleteFunc(r.Points, func(point RestorePoint) bool {
		return point.DroppedBy != 0 && (point.DroppedBy <= r.Horizon || point.Number > lastHourly)
	})
}
