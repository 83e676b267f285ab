package revert

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// trailerFormat is the last line of the message of each change that a revert saves. It records that the
// change undoes, in its own files, the edits of a scope. So a repeated or resumed revert undoes no edit twice.
const trailerFormat = "Cutlog-Reverts: %s %d-%d"

// scope is the changes of agent from position first through last.
type scope struct {
	agent       string
	first, last uint64
}

func (s scope) containsChange(agent string, position uint64) bool {
	return agent == s.agent && s.first <= position && position <= s.last
}

func (s scope) appendTrailer(message string) string {
	return message + "\n\n" + fmt.Sprintf(trailerFormat, s.agent, s.first, s.last)
}

func parseTrailer(message string) (parsed scope, isFound bool) {
	_, err := fmt.Sscanf(message[strings.LastIndexByte(message, '\n')+1:], trailerFormat, &parsed.agent, &parsed.first, &parsed.last)
	return parsed, err == nil
}

// record is a change of an earlier revert.
type record struct {
	agent    string
	position uint64
	undone   scope
	// before and after are the file's versions around position. Only Plan.loadRecordVersions sets them.
	before, after version
}

// loadRecords returns the records that saver has saved through position head for each selected path, newest first.
// Those of other agents are not read: that would take a query for each path, and would let the reverted agent hide its edits.
func (s *Selection) loadRecords(ctx context.Context, store *client.Client, saver string, head uint64) (map[string][]record, error) {
	records := map[string][]record{}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: s.scope.first, To: head, Agent: saver, NewestFirst: true}) {
		if err != nil {
			return nil, err
		}
		undone, isRecord := parseTrailer(published.Message)
		// A selected revert of changes outside the selection is undone like any other change.
		if !isRecord || s.scope.containsChange(saver, published.Position) && !s.scope.containsChange(undone.agent, undone.first) {
			continue
		}
		for _, operation := range pathedit.ListEdits(published) {
			if s.edits[operation.Path] != nil {
				records[operation.Path] = append(records[operation.Path], record{agent: saver, position: published.Position, undone: undone})
			}
		}
	}
	return records, nil
}

func (f *File) hasRecordAt(position uint64) bool {
	return slices.ContainsFunc(f.records, func(earlier record) bool { return earlier.position == position })
}

// findUndoneEdits returns the positions of the edits of file that need no revert, and the newest record that undid one of them.
func (s *Selection) findUndoneEdits(file *File) (isUndone map[uint64]bool, recordPosition uint64) {
	if len(file.records) == 0 {
		return nil, 0
	}
	isUndone = map[uint64]bool{}
	effective := listEffectiveRecords(file.records)
	for _, candidate := range file.records {
		isUndone[candidate.position] = true // it is selected if an agent reverts its own changes
	}
	for _, selected := range s.edits[file.Path] {
		if index := findUndoingRecord(effective, s.scope.agent, selected.position); index >= 0 && !file.isEditPresent[selected.position] {
			isUndone[selected.position], recordPosition = true, max(recordPosition, effective[index].position)
		}
	}
	return isUndone, recordPosition
}

// listEffectiveRecords leaves out those of records, which are newest first, that a later one undid.
func listEffectiveRecords(records []record) (effective []record) {
	for _, candidate := range records {
		if findUndoingRecord(effective, candidate.agent, candidate.position) < 0 {
			effective = append(effective, candidate)
		}
	}
	return effective
}

// findUndoingRecord returns the index of the first of records that undid the change of agent at position, or -1.
func findUndoingRecord(records []record, agent string, position uint64) int {
	return slices.IndexFunc(records, func(later record) bool { return later.undone.containsChange(agent, position) })
}
