// Package revert undoes changes by appending new ones.
package revert

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
)

const requestParallelism = 16

// Restoration returns one file to its state before the reverted changes. An absent entry has version 0.
type Restoration struct {
	Current, Previous client.Entry
}

// LaterEdit is a file that another change has edited since, and the last such change.
type LaterEdit struct {
	Restoration
	Position uint64
	Agent    string
}

// Plan lists the files that differ from their state before the reverted changes, sorted by path.
type Plan struct {
	// head is the position of every Current entry.
	head         uint64
	Restorations []Restoration
	// LaterEdits are left as they are, because restoring them would also undo other work.
	LaterEdits []LaterEdit
}

// fileHistory is what the reverted changes did to one path.
type fileHistory struct {
	Restoration
	firstPosition, lastPosition uint64
	// version is the file's version after lastPosition.
	version uint64
	// isInterleaved means that another change edited the file between two reverted changes.
	isInterleaved bool
}

type planner struct {
	store *client.Client
	head  uint64
	// isReverted tells the reverted changes from all others.
	isReverted func(*client.PublishedChange) bool
	files      map[string]*fileHistory
}

// PlanPosition plans the revert of the change at position.
func PlanPosition(ctx context.Context, store *client.Client, position uint64) (*Plan, error) {
	published, err := store.GetChange(ctx, position)
	if err != nil {
		return nil, err
	}
	if published.Status != client.StatusApplied {
		return nil, fmt.Errorf("the change at position %d has status %s, so it changed no file", position, published.Status)
	}
	head, err := store.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	p := planner{store, head.Position, func(other *client.PublishedChange) bool { return other.Position == position }, map[string]*fileHistory{}}
	p.addChange(published)
	return p.buildPlan(ctx)
}

// PlanAgent plans the revert of every change of agent after position since.
func PlanAgent(ctx context.Context, store *client.Client, agent string, since uint64) (*Plan, error) {
	if _, err := store.NewSnapshot(since).GetHead(ctx); err != nil {
		return nil, err
	}
	head, err := store.GetHead(ctx)
	if err != nil || since >= head.Position {
		return &Plan{}, err
	}
	p := planner{store, head.Position, func(other *client.PublishedChange) bool { return other.Agent == agent }, map[string]*fileHistory{}}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: since + 1, To: head.Position, Agent: agent}) {
		if err != nil {
			return nil, err
		}
		p.addChange(published)
	}
	return p.buildPlan(ctx)
}

// isEdit reports whether operation, of an applied change, wrote or removed a file.
func isEdit(operation client.PublishedOperation) bool {
	return operation.Kind == client.KindPut || operation.Kind == client.KindDelete && (operation.BaseVersion != 0 || operation.BaseSequence != 0)
}

func (p *planner) addChange(published *client.PublishedChange) {
	for _, operation := range published.Operations {
		if published.Status != client.StatusApplied || !isEdit(operation) {
			continue
		}
		file := p.files[operation.Path]
		if file == nil {
			file = &fileHistory{firstPosition: published.Position}
			p.files[operation.Path] = file
		} else if operation.BaseSequence == 0 && operation.BaseVersion != file.version {
			file.isInterleaved = true
		}
		file.lastPosition, file.version = published.Position, 0
		if operation.Kind == client.KindPut {
			file.version = published.Position
		}
	}
}

func isSameFile(left, right client.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

// statFiles passes to setEntry the entry of each path at the position that getPosition gives for it.
func (p *planner) statFiles(ctx context.Context, paths []string, getPosition func(*fileHistory) uint64, setEntry func(*fileHistory, client.Entry)) error {
	pathsByPosition := map[uint64][]string{}
	for _, path := range paths {
		position := getPosition(p.files[path])
		pathsByPosition[position] = append(pathsByPosition[position], path)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for position, paths := range pathsByPosition {
		group.Go(func() error {
			entries, err := p.store.NewSnapshot(position).StatFiles(ctx, paths)
			for _, entry := range entries {
				setEntry(p.files[entry.Path], entry)
			}
			return err
		})
	}
	return group.Wait()
}

func (p *planner) buildPlan(ctx context.Context) (*Plan, error) {
	paths := slices.Sorted(maps.Keys(p.files))
	err := p.statFiles(ctx, paths, func(*fileHistory) uint64 { return p.head }, func(file *fileHistory, entry client.Entry) { file.Current = entry })
	if err != nil {
		return nil, err
	}
	err = p.statFiles(ctx, paths, func(file *fileHistory) uint64 { return file.firstPosition - 1 }, func(file *fileHistory, entry client.Entry) { file.Previous = entry })
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return isSameFile(p.files[path].Current, p.files[path].Previous) })

	laterEdits := make([]*LaterEdit, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for index, path := range paths {
		group.Go(func() (err error) {
			laterEdits[index], err = p.findLaterEdit(ctx, p.files[path])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	plan := &Plan{head: p.head}
	for index, path := range paths {
		if laterEdits[index] != nil {
			plan.LaterEdits = append(plan.LaterEdits, *laterEdits[index])
		} else {
			plan.Restorations = append(plan.Restorations, p.files[path].Restoration)
		}
	}
	return plan, nil
}

// findLaterEdit returns nil if restoring file undoes only the reverted changes.
// Later edits that cancel out do not count, so changes can be reverted one by one, newest first.
func (p *planner) findLaterEdit(ctx context.Context, file *fileHistory) (*LaterEdit, error) {
	path := file.Current.Path
	if !file.isInterleaved {
		if file.Current.Version == file.version {
			return nil, nil
		}
		results, err := p.store.NewSnapshot(file.lastPosition).StatFiles(ctx, []string{path})
		if err != nil || isSameFile(results[0], file.Current) {
			return nil, err
		}
	}
	edit := &LaterEdit{Restoration: file.Restoration}
	editsPath := func(operation client.PublishedOperation) bool { return operation.Path == path && isEdit(operation) }
	for published, err := range p.store.ListHistory(ctx, client.HistoryFilter{From: file.firstPosition, To: p.head, Path: path}) {
		if err != nil {
			return nil, err
		}
		if published.Status == client.StatusApplied && !p.isReverted(published) && slices.ContainsFunc(published.Operations, editsPath) {
			edit.Position, edit.Agent = published.Position, published.Agent
		}
	}
	return edit, nil
}

// IncludeLaterEdits makes the plan restore the files that others have edited too.
func (p *Plan) IncludeLaterEdits() {
	for _, edit := range p.LaterEdits {
		p.Restorations = append(p.Restorations, edit.Restoration)
	}
	p.LaterEdits = nil
}
