// Package revert undoes changes by appending new ones.
package revert

import (
	"cmp"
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
	// DependsOn, if set, is the edited path. This file is left as it is because it must be restored with that one.
	DependsOn string
}

// Plan lists the files that differ from their state before the reverted changes, sorted by path.
type Plan struct {
	// head is the position of every Current entry.
	head         uint64
	Restorations []Restoration
	// LaterEdits are left as they are, because restoring them would also undo other work.
	LaterEdits []LaterEdit

	files map[string]*fileHistory
	// groups is nil until loadGroups has run.
	groups pathGroups
}

// fileHistory is what the reverted changes did to one path.
type fileHistory struct {
	Restoration
	firstPosition, lastPosition uint64
	// version is the file's version after lastPosition.
	version uint64
	// result is the file's entry after lastPosition.
	result client.Entry
	// puts have the path, version, size and hash of each reverted put.
	puts []client.Entry
	// foreignVersions are the bases that another change had left between two reverted changes. 0 is a deletion.
	foreignVersions []uint64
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
	p := planner{store, head.Position, func(other *client.PublishedChange) bool {
		return other.Position == position
	}, map[string]*fileHistory{}}
	p.addChange(published)
	return p.buildPlan(ctx)
}

// PlanAgent plans the revert of every change of agent after position since.
func PlanAgent(ctx context.Context, store *client.Client, agent string, since uint64) (*Plan, error) {
	if _, err := store.NewSnapshot(since).GetHead(ctx); err != nil {
		return nil, err
	}
	head, err := store.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	p := planner{store, head.Position, func(other *client.PublishedChange) bool { return other.Agent == agent }, map[string]*fileHistory{}}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: since + 1, To: head.Position, Agent: agent}) {
		if err != nil {
			return nil, err
		}
		p.addChange(published)
	}
	if len(p.files) == 0 {
		return nil, fmt.Errorf("agent %q has changed no file after position %d", agent, since)
	}
	return p.buildPlan(ctx)
}

// isEdit reports whether operation, of an applied change, wrote or removed a file.
func isEdit(operation client.PublishedOperation) bool {
	return operation.Kind == client.KindPut ||
		operation.Kind == client.KindDelete && (operation.BaseVersion != 0 || operation.BaseSequence != 0)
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
			file.foreignVersions = append(file.foreignVersions, operation.BaseVersion)
		}
		file.lastPosition, file.version = published.Position, 0
		if operation.Kind == client.KindPut {
			file.version = published.Position
			put := client.Entry{Path: operation.Path, Version: file.version, Size: operation.Size, SHA256: operation.SHA256}
			file.puts = append(file.puts, put)
		}
	}
}

func isSameFile(left, right client.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

// statFiles sets the entry that selectEntry returns for each path, from the tree at the position that it returns.
func (p *planner) statFiles(ctx context.Context, paths []string, selectEntry func(*fileHistory) (uint64, *client.Entry)) error {
	pathsByPosition := map[uint64][]string{}
	for _, path := range paths {
		position, _ := selectEntry(p.files[path])
		pathsByPosition[position] = append(pathsByPosition[position], path)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for position, paths := range pathsByPosition {
		group.Go(func() error {
			entries, err := p.store.NewSnapshot(position).StatFiles(ctx, paths)
			for _, entry := range entries {
				_, destination := selectEntry(p.files[entry.Path])
				*destination = entry
			}
			return err
		})
	}
	return group.Wait()
}

func (p *planner) loadEntries(ctx context.Context, paths []string) error {
	return cmp.Or(
		p.statFiles(ctx, paths, func(file *fileHistory) (uint64, *client.Entry) { return p.head, &file.Current }),
		p.statFiles(ctx, paths, func(file *fileHistory) (uint64, *client.Entry) { return file.firstPosition - 1, &file.Previous }),
		p.statFiles(ctx, paths, func(file *fileHistory) (uint64, *client.Entry) {
			if file.Current.Version == file.version {
				return p.head, &file.result // the same entry, in fewer requests
			}
			return file.lastPosition, &file.result
		}),
	)
}

// selectChangedPaths reads each reverted put that declares the previous hash, because one that does not decode must be restored too.
func (p *planner) selectChangedPaths(ctx context.Context, paths []string) (changed []string, _ error) {
	var equalPuts []client.Entry
	for _, path := range paths {
		if file := p.files[path]; !isSameFile(file.Current, file.Previous) {
			changed = append(changed, path)
		} else if file.version != 0 && file.Current.Version == file.version {
			equalPuts = append(equalPuts, file.Current)
		}
	}
	undecodable, err := p.store.FindUndecodablePaths(ctx, equalPuts)
	changed = append(changed, undecodable...)
	slices.Sort(changed)
	return changed, err
}

func (p *planner) buildPlan(ctx context.Context) (*Plan, error) {
	paths := slices.Sorted(maps.Keys(p.files))
	if err := p.loadEntries(ctx, paths); err != nil {
		return nil, err
	}
	paths, err := p.selectChangedPaths(ctx, paths)
	if err != nil {
		return nil, err
	}

	laterEdits := make([]*LaterEdit, len(paths))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for index, path := range paths {
		group.Go(func() (err error) {
			laterEdits[index], err = p.findLaterEdit(groupContext, p.files[path])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	plan := &Plan{head: p.head, files: p.files}
	for index, path := range paths {
		if laterEdits[index] != nil {
			plan.LaterEdits = append(plan.LaterEdits, *laterEdits[index])
		} else {
			plan.Restorations = append(plan.Restorations, p.files[path].Restoration)
		}
	}
	movedEdits, err := p.findMovedEdits(ctx)
	plan.excludePaths(slices.Clone(plan.Restorations), movedEdits)
	return plan, err
}

// findMovedEdits finds the paths to which a reverted change moved another change's edit. Restoring them would undo that edit.
func (p *planner) findMovedEdits(ctx context.Context) (map[string]LaterEdit, error) {
	editsByHash := map[client.Hash]LaterEdit{}
	for path, file := range p.files {
		for _, version := range file.foreignVersions {
			if version == 0 || file.version != 0 {
				continue
			}
			entry, statErr := p.store.NewSnapshot(version).StatFile(ctx, path)
			published, err := p.store.GetChange(ctx, version)
			if err := cmp.Or(statErr, err); err != nil {
				return nil, err
			}
			editsByHash[entry.SHA256] = LaterEdit{Position: version, Agent: published.Agent, DependsOn: path}
		}
	}
	edits := map[string]LaterEdit{}
	for path, file := range p.files {
		for _, put := range file.puts {
			if edit, isMoved := editsByHash[put.SHA256]; isMoved && put.Size > 0 && put.Version > edit.Position {
				edits[path] = edit
			}
		}
	}
	return edits, nil
}

// findLaterEdit returns nil if restoring file undoes only the reverted changes.
// Later edits that cancel out do not count, so changes can be reverted one by one, newest first.
func (p *planner) findLaterEdit(ctx context.Context, file *fileHistory) (*LaterEdit, error) {
	path := file.Current.Path
	if len(file.foreignVersions) == 0 && isSameFile(file.result, file.Current) {
		return nil, nil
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
