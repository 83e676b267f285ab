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
// positions of the applied changes. A file that loses a conflict moves to LaterEdits.
func (p *Plan) Apply(ctx context.Context, store *client.Client, agent *client.Agent, message string) (positions []uint64, err error) {
	// Deletions come first: a file may become a directory, or the reverse.
	pending := slices.Clone(p.Restorations)
	slices.SortStableFunc(pending, func(left, right Restoration) int {
		return cmp.Compare(min(left.Previous.Version, 1), min(right.Previous.Version, 1))
	})
	for len(pending) > 0 {
		count := countWithinLimits(pending)
		operations, err := buildOperations(ctx, store, pending[:count])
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
			pending = p.excludeConflicts(pending, receipt.Conflicts)
		}
	}
	return positions, nil
}

func countWithinLimits(restorations []Restoration) int {
	var contentBytes, pathBytes uint64
	for index, restoration := range restorations {
		contentBytes, pathBytes = contentBytes+restoration.Previous.Size, pathBytes+uint64(len(restoration.Previous.Path))
		if index == change.MaxOperations || contentBytes > change.MaxChangeBytes || pathBytes > change.MaxTotalPathBytes {
			return index
		}
	}
	return len(restorations)
}

func buildOperations(ctx context.Context, store *client.Client, restorations []Restoration) (operations []client.Operation, err error) {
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

func (p *Plan) excludeConflicts(pending []Restoration, conflicts []client.Conflict) []Restoration {
	conflictsByPath := map[string]client.Conflict{}
	for _, conflict := range conflicts {
		conflictsByPath[conflict.Path] = conflict
	}
	hasConflict := func(restoration Restoration) bool { return conflictsByPath[restoration.Current.Path].Reason != 0 }
	for _, restoration := range pending {
		if conflict := conflictsByPath[restoration.Current.Path]; hasConflict(restoration) {
			p.LaterEdits = append(p.LaterEdits, LaterEdit{restoration, conflict.Position, conflict.Agent})
		}
	}
	p.Restorations = slices.DeleteFunc(p.Restorations, hasConflict)
	return slices.DeleteFunc(pending, hasConflict)
}
