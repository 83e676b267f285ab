package promises

import (
	"fmt"
	"slices"
	"time"
)

// removal is a `gc` of the positions below before or, if path is set, a `redact`.
type removal struct {
	before   uint64
	path     string
	from, to uint64
	// completionTime is zero unless the command has returned, and has purged every node.
	startTime, completionTime time.Time
}

// removalRecord holds all that may have removed history. The recorder's mutex protects it.
type removalRecord struct {
	commands []*removal
	// retention is 0 if none was set.
	retention time.Duration
	// taggedPositions has every position that a client has tried to tag.
	taggedPositions map[uint64]bool
	// keptPositions have a confirmed tag that no client deletes.
	keptPositions []uint64
}

func (r *removal) isCompleteAt(moment time.Time) bool {
	return !r.completionTime.IsZero() && r.completionTime.Before(moment)
}

func (r *removal) coversVersion(path string, version uint64) bool {
	return r.path == path && r.from <= version && version <= r.to
}

// mayExpire reports whether position may have been collected at moment. A position is no older than its proposal.
func (r *removalRecord) mayExpire(m *model, position uint64, moment time.Time) bool {
	return position != 0 && position <= m.getHeadPosition() &&
		(r.retention != 0 && moment.Sub(m.proposals[position-1].creationTime) >= r.retention ||
			slices.ContainsFunc(r.commands, func(command *removal) bool { return position < command.before && command.startTime.Before(moment) }))
}

func (r *removalRecord) mayChangeExpire(m *model, line *historyLine, moment time.Time) bool {
	return line != nil && r.mayExpire(m, line.Position, moment)
}

func (r *removalRecord) mayBeRedacted(path string, version uint64, moment time.Time) bool {
	return slices.ContainsFunc(r.commands, func(command *removal) bool {
		return command.coversVersion(path, version) && command.startTime.Before(moment)
	})
}

// listContentVersions returns the versions whose content q reads at some position from first through last.
func (m *model) listContentVersions(q query, first, last uint64) (versions []entry) {
	paths := []string{string(q.Path)}
	switch q.Kind {
	case "put":
		for _, put := range m.respondToQuery(q, first).Entries {
			versions = append(versions, entry{pathField: newPathField(paths[0]), Version: first, Size: put.Size})
		}
		return versions
	case "archive", "search":
		paths = m.listPaths(q.Prefix)
	case "file":
	default:
		return nil
	}
	for _, path := range paths {
		for file := m.findLastWrite(path, last); file.Version != 0; file = m.findLastWrite(path, file.Version-1) {
			if file.Mode != "" && (q.Kind != "search" || file.Mode != "symlink") {
				versions = append(versions, file)
			}
			if file.Version <= first {
				break
			}
		}
	}
	return versions
}

// findLosersBase returns the base version of the put that q reads, or 0 unless its change has lost.
func (m *model) findLosersBase(q query) uint64 {
	if q.Kind != "put" || m.lines[*q.At].Status != "conflict" {
		return 0
	}
	line := m.lines[*q.At]
	put := line.Files[slices.IndexFunc(line.Files, func(file operation) bool { return file.getPath() == string(q.Path) })]
	if base := m.findChange(line.Agent, put.BaseSequence); base != nil {
		return base.Position
	}
	return put.BaseVersion
}

// checkRefusal requires a removal that explains position_expired or content_redacted.
func (r *removalRecord) checkRefusal(m *model, read readRecord) error {
	q, first, last := read.query, max(read.before.position, 1), m.getHeadPosition()
	if q.At != nil {
		first, last = *q.At, *q.At
	} else if q.MinPosition != nil {
		first = max(*q.MinPosition, 1)
	}
	mayTreeExpire := func(position uint64) bool {
		return r.mayExpire(m, position, read.endTime) && !slices.Contains(r.keptPositions, position)
	}
	var isJustified bool
	switch base := m.findLosersBase(q); {
	case getCode(read.err) == "content_redacted" && q.Kind == "diff" && read.driver == "cli": // it prints patches
		isJustified = slices.ContainsFunc(m.respondToQuery(q, first).Differences, func(changed difference) bool {
			return slices.ContainsFunc([]*entry{changed.Old, changed.New}, func(file *entry) bool {
				return file != nil && r.mayBeRedacted(file.getPath(), file.Version, read.endTime)
			})
		})
	case getCode(read.err) == "content_redacted":
		isJustified = r.mayBeRedacted(string(q.Path), base, read.endTime) ||
			slices.ContainsFunc(m.listContentVersions(q, first, last), func(file entry) bool {
				return r.mayBeRedacted(file.getPath(), file.Version, read.endTime)
			})
	case q.Kind == "history":
		isJustified = r.mayExpire(m, q.From, read.endTime)
	case q.Kind == "put":
		isJustified = r.mayExpire(m, first, read.endTime) || r.mayExpire(m, base, read.endTime)
	case q.At == nil, q.Kind == "tag":
		isJustified = r.mayExpire(m, first, read.endTime)
	default:
		isJustified = mayTreeExpire(first) || mayTreeExpire(q.From)
	}
	if !isJustified {
		return fmt.Errorf("%s at %s: no removal justifies %w", q, read.endTime.Format("15:04:05.000"), read.err)
	}
	return nil
}

// checkRemoved refuses a successful read of what a completed command has removed. A mount has a cache of its own.
// An empty version has no content to redact.
func (r *removalRecord) checkRemoved(m *model, read readRecord) error {
	q := read.query
	if q.At == nil || read.driver == "mount" || len(r.commands) == 0 {
		return nil
	}
	versions := m.listContentVersions(q, *q.At, *q.At)
	readsTree := *q.At != 0 && !r.taggedPositions[*q.At] && slices.Contains([]string{"file", "tree", "archive", "search"}, q.Kind)
	for _, command := range r.commands {
		if command.isCompleteAt(read.before.time) && (readsTree && *q.At < command.before ||
			slices.ContainsFunc(versions, func(file entry) bool {
				return file.Size > 0 && command.coversVersion(file.getPath(), file.Version)
			})) {
			return fmt.Errorf("%s at %s succeeded after the removal %+v", q, read.before.time.Format("15:04:05.000"), *command)
		}
	}
	return nil
}

// selectRemovalBoundary often returns a tagged position, or one near a removal, once there are any.
func (g *generator) selectRemovalBoundary() (position uint64, isSelected bool) {
	record := g.run.recorder
	record.runLocked(func() {
		candidates := slices.Clone(record.removals.keptPositions)
		if len(candidates) == 0 || g.isOneIn(3) {
			return
		}
		for _, command := range record.removals.commands[max(len(record.removals.commands)-4, 0):] {
			boundary := max(command.before, selectElement(g, command.from, command.to))
			candidates = append(candidates, boundary-1, boundary, boundary+1, boundary+g.Uint64N(record.position+1-min(boundary, record.position)))
		}
		position, isSelected = selectElement(g, candidates...), true
	})
	return position, isSelected
}
