package checkout

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ReasonOtherBase is the refusal of WriteEdits that a sync resolves.
const ReasonOtherBase = "the checkout has another version of it"

// Edit is a local edit that a command has computed from a stored file.
type Edit struct {
	// Base has version 0 if the file is absent.
	Base client.Entry
	// Mode is 0 for a deletion.
	Mode    client.Mode
	Content []byte
	// HasConflict writes each difference between Content and OtherContent between markers, which Save then refuses.
	HasConflict  bool
	OtherContent []byte
}

func (e *Edit) getState() fileState {
	if e.Mode == 0 {
		return fileState{}
	}
	return fileState{e.Mode, sha256.Sum256(e.Content)}
}

// WriteEdits makes edits in the directory, as a user would. If it returns refusals, it has written nothing. A file
// that has its edit already is accepted, so a second call completes a killed one. The markers are labelled with position.
func (c *Checkout) WriteEdits(ctx context.Context, store *client.Client, edits []Edit, position uint64) (refusals []Omission, err error) {
	if err := c.VerifyHistory(ctx, store); err != nil {
		return nil, err
	}
	var paths []string
	for _, edit := range edits {
		paths = append(paths, edit.Base.Path)
	}
	if err := c.claimPaths(ctx, store, paths); err != nil {
		return nil, err
	}
	if err := c.lockMount(mountlock.AccessTree); err != nil {
		return nil, err
	}
	defer c.UnlockMount()
	// Deletions come first, because they may free the path of a new file.
	slices.SortStableFunc(edits, func(left, right Edit) int { return int(min(left.Mode, 1)) - int(min(right.Mode, 1)) })
	for index := range edits {
		if edit := &edits[index]; edit.HasConflict {
			edit.Content = linediff.MarkDifferences(edit.Content, edit.OtherContent, "local", formatMarkerLabel(position)+" reverted")
		}
	}
	if refusals, err = c.checkEdits(ctx, edits); err != nil || len(refusals) > 0 {
		return refusals, err
	}
	edits = slices.DeleteFunc(edits, func(edit Edit) bool { return edit.Mode == 0 && c.lacksFile(edit.Base.Path) })
	updates, err := c.stageEdits(edits)
	if err == nil {
		err = c.recordFormerRules(updates)
	}
	if err == nil {
		err = c.updateState(func(state *transaction) (err error) {
			for _, edit := range edits {
				if err = errors.Join(err, state.Bucket(replacedBucket).Delete([]byte(edit.Base.Path))); edit.HasConflict {
					err = errors.Join(err, state.addMarkerLabel(formatMarkerLabel(position)), state.setConflict(edit.Base.Path, ConflictMarkers))
				}
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	result, err := c.installBases(updates)
	if err != nil {
		return nil, err
	} else if len(result.Blocked) > 0 {
		return nil, fmt.Errorf("%q was not written, because %s", result.Blocked[0].Path, result.Blocked[0].Reason)
	}
	slices.Sort(result.RestoredPaths)
	return nil, c.pruneDirectories(result.RestoredPaths, nil)
}

func (c *Checkout) checkEdits(ctx context.Context, edits []Edit) (refusals []Omission, _ error) {
	changes, err := c.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	withheld, err := loadWithheldSet(c)
	if err != nil {
		return nil, err
	}
	// otherPaths are the local edits at paths that have no Edit.
	otherPaths := map[string]bool{}
	for _, local := range changes.Files {
		otherPaths[local.Path] = true
	}
	for _, edit := range edits {
		delete(otherPaths, edit.Base.Path)
	}
	editedRules := withheld.rules.applyEdits(edits)
	hasOtherPath := localfs.AddAncestors(maps.Keys(otherPaths))
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	err = c.viewState(func(state *transaction) error {
		for _, edit := range edits {
			path := edit.Base.Path
			base, recordErr := state.getRecord(path)
			local, localErr := inspectPath(cursor, path, &base)
			isOmitted, rulesErr := withheld.isOmitted(withheld.rules.current, path)
			willBeIgnored, editedRulesErr := editedRules.IsIgnored(path, false)
			if err := errors.Join(recordErr, localErr, rulesErr, editedRulesErr); err != nil {
				return err
			}
			isBlocked := hasOtherPath[path]
			for parent := localfs.GetParentPath(path); parent != ""; parent = localfs.GetParentPath(parent) {
				isBlocked = isBlocked || otherPaths[parent]
			}
			switch {
			case !isSelected(path, c.GetSettings().Prefixes) || isReservedPath(path):
				refusals = append(refusals, Omission{path, "it is outside the checkout"})
			case base.fileState != getEntryState(&edit.Base):
				refusals = append(refusals, Omission{path, ReasonOtherBase})
			case edit.Mode == client.ModeSubmodule || base.mode == client.ModeSubmodule:
				refusals = append(refusals, Omission{path, "a checkout does not edit submodules"})
			case base.isAbsent() && (isOmitted || willBeIgnored):
				refusals = append(refusals, Omission{path, "it is ignored, so `cutlog save` would omit it"})
			case isBlocked || local.fileState != base.fileState && local.fileState != edit.getState():
				refusals = append(refusals, Omission{path, "it has a local edit"})
			}
		}
		return nil
	})
	return refusals, err
}

// applyEdits returns the rules that hold once edits are written.
func (f *ruleFiles) applyEdits(edits []Edit) *pathrules.Rules {
	contents := map[string][]byte{}
	for _, edit := range edits {
		contents[edit.Base.Path] = nil
		if change.IsRegularMode(edit.Mode) {
			contents[edit.Base.Path] = edit.Content
		}
	}
	return pathrules.New(func(path string) ([]byte, error) {
		if content, isEdited := contents[path]; isEdited {
			return content, nil
		}
		return f.readCurrentFile(path)
	}, f.excludes)
}

// stageEdits returns updates for installBases, whose bases are the edited files.
func (c *Checkout) stageEdits(edits []Edit) (updates []*update, _ error) {
	if err := c.resetStagingDirectory(); err != nil {
		return nil, err
	}
	var stagedPaths []string
	for index, edit := range edits {
		updates = append(updates, &update{target: client.Entry{Path: edit.Base.Path, Mode: edit.Mode}, base: record{fileState: edit.getState()}})
		if edit.Mode == 0 {
			continue
		}
		replaced, _ := c.root.Lstat(edit.Base.Path) // nil for a new file
		if err := localfs.CreateReplacement(c.root, getStagedBasePath(index), edit.Mode, edit.Content, replaced); err != nil {
			return nil, err
		}
		stagedPaths = append(stagedPaths, getStagedBasePath(index))
	}
	return updates, localfs.FlushPaths(c.root, stagedPaths)
}
