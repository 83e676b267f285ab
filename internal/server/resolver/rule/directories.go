package rule

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// directoryPlan is what the current change would make of one of its directories.
type directoryPlan struct {
	// fileDelta is the change in the number of files anywhere below it.
	fileDelta int32
	ancestorPlan
}

// ancestorPlan describes the file, if any, that prevents a directory.
type ancestorPlan struct {
	// isBlocked means that, in the resulting tree, a file has its path or an ancestor's.
	isBlocked bool
	// blocker is that file if it exists already: one that the change itself creates is no winner.
	blocker *liveFile
}

// planDirectories fills r.plans, if the change creates or deletes a file.
func (r *Resolver) planDirectories(parsed *Parsed) {
	r.plans = r.plans[:0]
	for index, delta := range r.fileDeltas {
		if delta == 0 {
			continue
		}
		if len(r.plans) == 0 {
			parsed.listDirectories()
			r.plans = append(r.plans, make([]directoryPlan, len(parsed.directories))...)
		}
		if parent := parsed.operations[index].parent; parent != noIndex {
			r.plans[parent].fileDelta += int32(delta)
		}
	}
	for index := range slices.Backward(r.plans) {
		if parent := parsed.directories[index].parent; parent != noIndex {
			r.plans[parent].fileDelta += r.plans[index].fileDelta
		}
	}
	for index := range r.plans {
		r.findBlocker(parsed, &parsed.directories[index], &r.plans[index])
	}
}

func (r *Resolver) findBlocker(parsed *Parsed, planned *directory, plan *directoryPlan) {
	if planned.parent != noIndex {
		plan.isBlocked, plan.blocker = r.plans[planned.parent].isBlocked, r.plans[planned.parent].blocker
	}
	var kind change.Kind
	if planned.operation != noIndex {
		kind = parsed.Header.Operations[planned.operation].Kind
	}
	plan.isBlocked = plan.isBlocked || kind == change.Put
	if kind != change.Delete && r.directories[planned.key] == 0 {
		if file := r.files.find(planned.key); file.exists() {
			plan.isBlocked, plan.blocker = true, file
		}
	}
}

// findCollision checks a new file against the resulting tree.
func (r *Resolver) findCollision(operation *parsedOperation) (Conflict, bool) {
	var parent directoryPlan
	if operation.parent != noIndex {
		parent = r.plans[operation.parent]
	}
	deep := r.deepPlans[operation.headerIndex]
	if blocker := cmp.Or(parent.blocker, deep.blocker); blocker != nil {
		return Conflict{Reason: change.PathCollision, Position: blocker.getVersion(), Log: blocker.getLog()}, true
	}
	fileCount := r.directories[operation.key]
	if operation.self != noIndex {
		fileCount += r.plans[operation.self].fileDelta
	}
	isDirectory := fileCount > 0 || deep.hasDescendant
	return Conflict{Reason: change.PathCollision, Deferred: isDirectory}, isDirectory || parent.isBlocked || deep.isBlocked
}

// applyPlans updates the directories of an applied change, and lists those that it creates or removes.
func (r *Resolver) applyPlans(parsed *Parsed) {
	for index, plan := range r.plans {
		if plan.fileDelta == 0 {
			continue
		}
		changed := &parsed.directories[index]
		if fileCount := r.addToDirectory(changed.key, plan.fileDelta); fileCount == 0 || fileCount == plan.fileDelta {
			r.result.Directories = append(r.result.Directories, DirectoryEvent{
				Operation: changed.descendant, PathLength: changed.pathLength, IsRemoved: fileCount == 0,
			})
		}
	}
}

func (r *Resolver) addToDirectory(key pathKey, delta int32) (fileCount int32) {
	if fileCount = r.directories[key] + delta; fileCount == 0 {
		delete(r.directories, key)
	} else {
		r.directories[key] = fileCount
	}
	return fileCount
}
