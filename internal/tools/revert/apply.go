package revert

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// Apply saves the plan's restorations, as one change if the limits allow, and returns the
// positions of the applied changes. A file that loses a conflict moves to LaterEdits, with its group.
func (p *Plan) Apply(ctx context.Context, store *client.Client, agent *client.Agent, message string) (positions []uint64, err error) {
	pending := slices.Clone(p.Restorations)
	if countWithinLimits(pending) < len(pending) {
		if err := p.loadGroups(ctx, store); err != nil {
			return nil, err
		}
		p.joinPossibleMoves()
		p.sortByGroup(pending)
	}
	for len(pending) > 0 {
		count := p.countNextChange(pending)
		operations, err := BuildOperations(ctx, store, pending[:count])
		if err != nil {
			return positions, err
		}
		receipt, err := saveretry.SaveChange(ctx, agent, client.Change{Message: message, Files: operations})
		switch {
		case err != nil:
			return positions, err
		case receipt.Status == client.StatusApplied:
			positions, pending = append(positions, receipt.Position), pending[count:]
		case len(receipt.Conflicts) == 0:
			return positions, fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
		default:
			if pending, err = p.excludeConflicts(ctx, store, pending, receipt.Conflicts); err != nil {
				return positions, err
			}
		}
	}
	return positions, nil
}

// sortByGroup also orders each group, in case it exceeds one change: first the deletions that
// free a path, then the puts, and only then the deletions of the content that those put back.
func (p *Plan) sortByGroup(restorations []Restoration) {
	freesPath := map[string]bool{}
	p.visitTypeChanges(func(path, ancestor string) { freesPath[path], freesPath[ancestor] = true, true })
	getRank := func(restoration Restoration) int {
		if !restoration.isDeletion() {
			return 1
		} else if freesPath[restoration.Current.Path] {
			return 0
		}
		return 2
	}
	slices.SortStableFunc(restorations, func(left, right Restoration) int {
		groupOrder := cmp.Compare(p.groups.findGroup(left.Current.Path), p.groups.findGroup(right.Current.Path))
		return cmp.Or(groupOrder, getRank(left)-getRank(right))
	})
}

// countNextChange returns how many of pending form the next change. It divides a group only if that exceeds the limits alone.
func (p *Plan) countNextChange(pending []Restoration) int {
	maxCount := countWithinLimits(pending)
	if maxCount == len(pending) {
		return maxCount
	}
	dividedGroup := p.groups.findGroup(pending[maxCount].Current.Path)
	isInDividedGroup := func(restoration Restoration) bool {
		return p.groups.findGroup(restoration.Current.Path) == dividedGroup
	}
	return cmp.Or(slices.IndexFunc(pending, isInDividedGroup), maxCount)
}

// FitsInOneChange reports whether one change can make all of restorations.
func FitsInOneChange(restorations []Restoration) bool {
	return countWithinLimits(restorations) == len(restorations)
}

func countWithinLimits(restorations []Restoration) int {
	var contentBytes, pathBytes uint64
	var directories change.DirectoryCounter
	for index, restoration := range restorations {
		contentBytes, pathBytes = contentBytes+restoration.Previous.Size, pathBytes+uint64(len(restoration.Previous.Path))
		if index == change.MaxOperations || contentBytes > change.MaxChangeBytes || pathBytes > change.MaxTotalPathBytes ||
			directories.AddPath(restoration.Current.Path) > change.MaxDirectories {
			return index
		}
	}
	return len(restorations)
}

// BuildOperations returns the puts and deletions that make restorations.
func BuildOperations(ctx context.Context, store *client.Client, restorations []Restoration) (operations []client.Operation, err error) {
	var entries []client.Entry
	bases := map[string]client.Base{}
	for _, restoration := range restorations {
		path := restoration.Current.Path
		if bases[path] = client.BaseVersion(restoration.Current.Version); restoration.Previous.Version == 0 {
			operations = append(operations, client.Delete(path, bases[path]))
		} else {
			entries = append(entries, restoration.Previous)
		}
	}
	for file, err := range store.ReadEntries(ctx, slices.Values(entries)) {
		if err != nil {
			return nil, err
		}
		operations = append(operations, client.Put(file.Path, file.Content, bases[file.Path]).WithMode(file.Mode))
	}
	return operations, nil
}
