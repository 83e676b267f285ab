package revert

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
)

// Reason says why a file cannot be reverted.
type Reason string

// The reasons. A forced revert overrides the first five.
const (
	// ReasonOverlap is a later edit of the reverted lines, or of adjacent ones.
	ReasonOverlap Reason = "overlap"
	// ReasonRemoved is a later removal of the file or of the reverted lines, which may have moved them.
	ReasonRemoved Reason = "removed"
	// ReasonEdited is a later edit of a file that the revert would delete.
	ReasonEdited Reason = "edited"
	// ReasonUnmergeable is a later edit of a file that is not merged by lines.
	ReasonUnmergeable Reason = "unmergeable"
	// ReasonReapplied means that a later change undid only a part of an earlier revert: of one hunk, or of its files.
	ReasonReapplied Reason = "reapplied"
	// ReasonRepeated means that a later change added lines that an earlier revert removed, at another offset.
	ReasonRepeated Reason = "repeated"
	// ReasonUnreadable is a later edit of a text file whose reverted or earlier version is redacted or does not decode.
	ReasonUnreadable Reason = "unreadable"
	// ReasonCollision means that a path would be both a file and a directory.
	ReasonCollision Reason = "collision"
	// ReasonUnsavable means that the result does not decode, or that no new change may hold it.
	ReasonUnsavable Reason = "unsavable"
	// ReasonContended means that other agents saved the file during each of maxAttemptCount attempts.
	ReasonContended Reason = "contended"
)

// version is a stored file, a merged one, or the absence of a file, which has mode 0.
type version struct {
	client.Entry
	// content is always set for a merged file, whose Version is 0. It is nil for a stored file that has not been read.
	content []byte
}

func newMergedVersion(path string, file filemerge.File) version {
	if file.Content == nil {
		file.Content = []byte{}
	}
	entry := client.Entry{Path: path, Mode: file.Mode, Size: uint64(len(file.Content)), SHA256: sha256.Sum256(file.Content)}
	return version{entry, file.Content}
}

func (v *version) getFile() filemerge.File { return filemerge.File{Mode: v.Mode, Content: v.content} }

func (v *version) isAbsent() bool { return v.Mode == 0 }

func (v *version) isRegular() bool { return change.IsRegularMode(v.Mode) }

func (v *version) equals(other *version) bool {
	return v.Mode == other.Mode && v.SHA256 == other.SHA256
}

// step turns base into target. It is the inverse of a run.
type step struct{ base, target version }

// merger applies steps to one file.
type merger struct {
	store *client.Client
	// resolution is linediff.KeepOurs to keep the current side of a conflict, and KeepTheirs to take the step's.
	resolution linediff.Resolution
	rules      *pathrules.Rules
}

// applySteps returns current with steps applied in order, and the reason of the first conflict.
func (m merger) applySteps(ctx context.Context, current version, steps []step) (result version, reason Reason, _ error) {
	// These steps need no content, so they also undo a version that does not decode.
	for ; len(steps) > 0 && current.equals(&steps[0].base); steps = steps[1:] {
		current = steps[0].target
	}
	if len(steps) == 0 {
		return current, "", nil
	}
	driver, err := m.rules.GetMergeDriver(current.Path)
	if err != nil {
		return version{}, "", err
	}
	versions := []version{current}
	for _, next := range steps {
		versions = append(versions, next.base, next.target)
	}
	var inputs []version // ours, and then the base and the target of a step
	for loaded, err := range loadContents(ctx, m.store, versions) {
		switch isUnreadable := apierror.IsUnreadable(err); {
		case isUnreadable && len(inputs) > 0 && inputs[0].isRegular() && !linediff.IsBinary(inputs[0].content):
			return current, ReasonUnreadable, nil // the conflicting hunks are unknown, and the whole target would drop every later edit
		case isUnreadable:
			return m.resolveFile(current, steps[len(steps)-1].target), ReasonUnmergeable, nil
		case err != nil:
			return version{}, "", err
		}
		inputs = append(inputs, loaded)
		if len(inputs) == 3 {
			merged, stepReason := m.mergeVersions(inputs[1], inputs[0], inputs[2], driver)
			inputs = append(inputs[:0], merged)
			reason = cmp.Or(reason, stepReason)
		}
	}
	return inputs[0], reason, nil
}

// loadContents yields versions with their contents, in order, and reads ahead within a bounded amount of memory.
// It continues after an error for which apierror.IsUnreadable is true.
func loadContents(ctx context.Context, store *client.Client, versions []version) iter.Seq2[version, error] {
	entries := make([]client.Entry, len(versions))
	for index := range versions {
		if versions[index].content == nil {
			entries[index] = versions[index].Entry
		}
	}
	return func(yield func(version, error) bool) {
		remaining, isOpen := versions, true
		yieldNext := func(content []byte, err error) {
			if isOpen {
				loaded := remaining[0]
				remaining = remaining[1:]
				if loaded.content == nil {
					loaded.content = content
				}
				isOpen = yield(loaded, err)
			}
		}
		for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(_ client.Entry, err error) { yieldNext(nil, err) }) {
			yieldNext(file.Content, err)
			if !isOpen {
				return
			}
		}
	}
}

func (m merger) resolveFile(ours, theirs version) version {
	if m.resolution == linediff.KeepOurs {
		return ours
	}
	return theirs
}

// mergeVersions differs from the merge of a sync in two rules. It is a conflict if ours has already removed what theirs
// removes, because that text may have moved. And the union driver is not used, because it would keep the reverted lines.
func (m merger) mergeVersions(base, ours, theirs version, driver gitattributes.MergeDriver) (version, Reason) {
	switch {
	case ours.equals(&base):
		return theirs, ""
	case theirs.equals(&base), base.isAbsent() && ours.equals(&theirs):
		return ours, ""
	case ours.isAbsent():
		return m.resolveFile(ours, theirs), ReasonRemoved
	case theirs.isAbsent():
		return m.resolveFile(ours, theirs), ReasonEdited
	}
	var lines linediff.Result
	mergeLines := func() []byte {
		lines = linediff.MergeAndResolve(base.content, ours.content, theirs.content, m.resolution)
		return lines.Content
	}
	merged, isMerged := filemerge.MergeWith(base.getFile(), ours.getFile(), theirs.getFile(), driver, mergeLines)
	switch {
	case !isMerged:
		return m.resolveFile(ours, theirs), ReasonUnmergeable
	case base.isAbsent():
		return m.resolveFile(ours, theirs), ReasonOverlap
	case ours.SHA256 == theirs.SHA256:
		mergeLines() // only to count the common deletions
	}
	result := newMergedVersion(ours.Path, merged)
	switch {
	case lines.ConflictCount > 0:
		return result, ReasonOverlap
	case lines.CommonDeletionCount > 0:
		return result, ReasonRemoved
	}
	return result, ""
}
