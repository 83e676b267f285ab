// Package revert undoes changes by a three-way merge of their inverses with the current files, and saves the result.
// docs/revert.md states the rules.
package revert

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// Selection is a range of one agent's changes, as the edits of each file.
type Selection struct {
	scope scope
	// edits has each path's edits, oldest first.
	edits map[string][]edit
}

// edit is one applied put or deletion.
type edit struct {
	position uint64
	// result has version 0 for a deletion, and may have client.ModeKeep.
	result client.Entry
	// followsPrevious means that its base is the result of the path's previous edit.
	followsPrevious bool
	sequence        uint64
}

// SelectPosition selects the change at position.
func SelectPosition(ctx context.Context, store *client.Client, position uint64) (*Selection, error) {
	published, err := store.GetChange(ctx, position)
	if err != nil {
		return nil, err
	}
	if published.Status != client.StatusApplied {
		return nil, fmt.Errorf("the change at position %d has status %s, so it changed no file", position, published.Status)
	}
	selection := &Selection{scope{published.Agent, position, position}, map[string][]edit{}}
	selection.addChange(published)
	return selection, nil
}

// SelectAgent selects every change of agent after position since.
func SelectAgent(ctx context.Context, store *client.Client, agent string, since uint64) (*Selection, error) {
	if _, err := store.NewSnapshot(since).GetHead(ctx); err != nil {
		return nil, err
	}
	selection := &Selection{scope{agent: agent, first: since + 1}, map[string][]edit{}}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: since + 1, Agent: agent}) {
		if err != nil {
			return nil, err
		}
		selection.addChange(published)
	}
	if len(selection.edits) == 0 {
		return nil, fmt.Errorf("agent %q has changed no file after position %d", agent, since)
	}
	return selection, nil
}

func (s *Selection) addChange(published *client.PublishedChange) {
	for _, operation := range pathedit.ListEdits(published) {
		path := operation.Path
		next := edit{position: published.Position, result: pathedit.GetResult(published, operation), sequence: published.Sequence}
		if edits := s.edits[path]; len(edits) > 0 && operation.BaseSequence != 0 {
			next.followsPrevious = operation.BaseSequence == edits[len(edits)-1].sequence
		} else if len(edits) > 0 {
			next.followsPrevious = operation.BaseVersion == edits[len(edits)-1].result.Version
		}
		s.edits[path], s.scope.last = append(s.edits[path], next), published.Position
	}
}

// GetLastPosition returns the position of the newest selected change.
func (s *Selection) GetLastPosition() uint64 { return s.scope.last }

// isLastResult reports whether entry is as the last selected edit of its path left it, apart from a mode that the edit kept.
func (s *Selection) isLastResult(entry client.Entry) bool {
	last := s.edits[entry.Path][len(s.edits[entry.Path])-1].result
	return entry.SHA256 == last.SHA256 && entry.Mode == resolveMode(last, entry.Mode)
}

// KeepOnlyFile removes every path but one from s.
func (s *Selection) KeepOnlyFile(path string) error {
	if s.edits[path] == nil {
		return fmt.Errorf("agent %q has not changed the file %q after position %d", s.scope.agent, path, s.scope.first-1)
	}
	s.edits = map[string][]edit{path: s.edits[path]}
	return nil
}

// ExcludePaths removes the files at or below each of paths from s. A path that matches none is an error, because it is probably misspelled.
func (s *Selection) ExcludePaths(paths []string) error {
	isMatched := map[string]bool{}
	maps.DeleteFunc(s.edits, func(path string, _ []edit) (isExcluded bool) {
		for _, excluded := range paths {
			if path == excluded || change.HasPrefix(path, excluded) {
				isMatched[excluded], isExcluded = true, true
			}
		}
		return isExcluded
	})
	if index := slices.IndexFunc(paths, func(path string) bool { return !isMatched[path] }); index >= 0 {
		return fmt.Errorf("the selected changes have no file at or below the excluded path %q", paths[index])
	}
	return nil
}

// run is consecutive edits of a file, with no other change of it between them. They are undone in one merge.
type run struct {
	firstPosition uint64
	// result has client.ModeKeep if the run kept the mode that it found.
	result client.Entry
}

// groupRuns returns the runs of those edits that are not in isUndone, newest first.
func groupRuns(edits []edit, isUndone map[uint64]bool) (runs []run) {
	for index, current := range edits {
		if isUndone[current.position] {
			continue
		}
		if !current.followsPrevious || isUndone[edits[index-1].position] {
			runs = append(runs, run{current.position, current.result})
			continue
		}
		result := &runs[len(runs)-1].result
		if result.Version == 0 || result.Mode != client.ModeKeep {
			current.result.Mode = resolveMode(current.result, result.Mode)
		}
		*result = current.result
	}
	slices.Reverse(runs)
	return runs
}
