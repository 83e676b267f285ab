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

// Outcome is what the results of all removals have in common.
type Outcome struct {
	// IsDryRun means that nothing was removed.
	IsDryRun bool `json:"dry_run"`
	// DownNodes may still hold the content. Each removes it after its next start.
	DownNodes []string `json:"down_nodes,omitempty"`
	// RemovedNodes have left the cluster, so their disks keep the content until someone erases them.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
}

func (r *Remover) waitForOutcome(ctx context.Context, generation uint64) (outcome Outcome, _ error) {
	nodes, err := r.Sequencers.WaitForCollection(ctx, generation, r.ObserveWait)
	for _, node := range nodes {
		if node.Removed {
			outcome.RemovedNodes = append(outcome.RemovedNodes, node.Name)
		} else {
			outcome.DownNodes = append(outcome.DownNodes, node.Name)
		}
	}
	return outcome, err
}

// CollectionOptions are the options of CollectHistory.
type CollectionOptions struct {
	// Force removes the history. Without it, CollectHistory only returns what it would retain.
	Force bool
	// Now also replaces the restore points that have the history. Otherwise the archive keeps it until they are dropped.
	Now bool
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
	request := protocol.CollectionRequest{Before: before, PurgesRestorePoints: options.Now, IsDryRun: !options.Force}
	if result.Retention, err = r.Sequencers.StartCollection(ctx, request); err != nil {
		return Collection{}, err
	}
	tags, err := r.Sequencers.ListTags(ctx)
	result.Tags = append([]protocol.Tag{}, slices.DeleteFunc(protocol.ListRetainingTags(tags), func(tag protocol.Tag) bool {
		_, isRetained := slices.BinarySearch(result.Tagged, tag.Position)
		return !isRetained
	})...)
	if result.IsDryRun = !options.Force; err == nil && options.Force {
		result.Outcome, err = r.waitForOutcome(ctx, result.Generation)
	}
	return result, err
}
