// Package removal plans and runs the permanent removals that an admin requests: collections and redactions.
package removal

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
)

// Remover holds no resources. The cluster continues a removal if a call's context ends, and a repeated call waits for it again.
type Remover struct {
	Reader     *reader.Reader
	Sequencers *control.Client
	// ObserveWait, if not nil, gets each new description of what a removal waits for.
	ObserveWait func(waitsFor string)
}

// CollectionOptions are the options of CollectHistory.
type CollectionOptions struct {
	// Force removes the history. Without it, CollectHistory only returns what it would retain.
	Force bool
	// Now also replaces the restore points that have the history. Otherwise the archive keeps it until they are dropped.
	Now bool
	// AssumeStopped names nodes that are known to be stopped. With Now, any other node that does not confirm the removal fails it.
	AssumeStopped []string
}

// Collection is the result of CollectHistory.
type Collection struct {
	cluster.Retention
	// Tags name the retained trees before Oldest.
	Tags []protocol.Tag `json:"tags"`
	Outcome
}

// CollectHistory expires the positions below before, except the tagged trees, and waits until no running node holds their data.
func (r *Remover) CollectHistory(ctx context.Context, before uint64, options CollectionOptions) (result Collection, err error) {
	if err := r.checkStoppedNames(options.AssumeStopped); err != nil {
		return Collection{}, err
	}
	request := protocol.CollectionRequest{Before: before, PurgesRestorePoints: options.Now, IsDryRun: !options.Force}
	if result.Retention, err = r.Sequencers.StartCollection(ctx, request); err != nil {
		return Collection{}, err
	}
	tags, err := r.Sequencers.ListTags(ctx)
	result.Tags = append([]protocol.Tag{}, slices.DeleteFunc(protocol.ListRetainingTags(tags), func(tag protocol.Tag) bool {
		_, isRetained := slices.BinarySearch(result.Tagged, tag.Position)
		return !isRetained
	})...)
	switch result.IsDryRun = !options.Force; {
	case err != nil || result.IsDryRun:
	case options.Now:
		result.Outcome, err = r.waitForPurge(ctx, result.Generation, options.AssumeStopped)
	default:
		result.Outcome, _, err = r.waitForOutcome(ctx, result.Generation)
	}
	return result, err
}
