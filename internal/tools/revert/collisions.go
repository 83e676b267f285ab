package revert

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
)

// collisionFinder responds to queries about the tree that a plan would produce.
type collisionFinder struct {
	head client.Snapshot
	// planned holds the entry that each restored path gets, and the head's entries of their other ancestors.
	planned map[string]client.Entry
}

// ExcludeCollisions moves to LaterEdits the restorations that would make a path both a file and a directory,
// and then those that depend on any of LaterEdits.
func (p *Plan) ExcludeCollisions(ctx context.Context, store *client.Client) error {
	finder, err := newCollisionFinder(ctx, store.NewSnapshot(p.head), p.Restorations)
	if err != nil {
		return err
	}
	conflicts := make([]client.Conflict, len(p.Restorations))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for index, restoration := range p.Restorations {
		if !restoration.isCreation() {
			continue
		}
		group.Go(func() error {
			position, err := finder.findCollision(groupContext, restoration.Previous)
			if err != nil || position == 0 {
				return err
			}
			published, err := store.GetChange(groupContext, position)
			if err == nil {
				conflicts[index] = client.Conflict{
					Path: restoration.Current.Path, Reason: client.PathCollision, Position: position, Agent: published.Agent,
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = p.excludeConflicts(ctx, store, slices.Clone(p.Restorations), conflicts)
	return err
}

func (r *Restoration) isCreation() bool { return r.Current.Version == 0 && r.Previous.Version != 0 }

func (r *Restoration) isDeletion() bool { return r.Current.Version != 0 && r.Previous.Version == 0 }

func listAncestors(path string) (ancestors []string) {
	for index := range len(path) {
		if path[index] == '/' {
			ancestors = append(ancestors, path[:index])
		}
	}
	return ancestors
}

func newCollisionFinder(ctx context.Context, head client.Snapshot, restorations []Restoration) (*collisionFinder, error) {
	finder := &collisionFinder{head, map[string]client.Entry{}}
	for _, restoration := range restorations {
		if restoration.isCreation() {
			for _, ancestor := range listAncestors(restoration.Current.Path) {
				finder.planned[ancestor] = client.Entry{}
			}
		}
	}
	if len(finder.planned) > 0 {
		ancestors, err := head.StatFiles(ctx, slices.Collect(maps.Keys(finder.planned)))
		if err != nil {
			return nil, err
		}
		for _, ancestor := range ancestors {
			finder.planned[ancestor.Path] = ancestor
		}
	}
	for _, restoration := range restorations {
		finder.planned[restoration.Current.Path] = restoration.Previous
	}
	return finder, nil
}

// findCollision returns the position of a change that collides with the creation of file, or 0.
// Of two restorations that collide with each other, the longer path is left out.
func (f *collisionFinder) findCollision(ctx context.Context, file client.Entry) (position uint64, err error) {
	for _, ancestor := range listAncestors(file.Path) {
		if version := f.planned[ancestor].Version; version != 0 {
			return max(version, file.Version), nil
		}
	}
	for descendant, err := range f.head.ListFiles(ctx, file.Path) {
		if planned, isPlanned := f.planned[descendant.Path]; err != nil || !isPlanned || planned.Version != 0 {
			return descendant.Version, err
		}
	}
	return 0, nil
}
