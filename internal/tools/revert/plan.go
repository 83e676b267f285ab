// Package revert undoes changes by appending new ones.
package revert

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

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
	// IsOverwritten, in Plan.UnchangedFiles, means that a reverted change replaced this edit. Otherwise this edit may have moved the file.
	IsOverwritten bool
	// isUnchanged is set for Plan.UnchangedFiles.
	isUnchanged bool
	// putsOtherPath means that the change also wrote a path that the reverted changes did not.
	putsOtherPath bool
	// createsOtherPath means that it created such a path, and otherHashes has the contents that it gave to them.
	createsOtherPath bool
	otherHashes      map[client.Hash]bool
}

// mayMoveContent reports whether the change, which deleted a file with content hash, may have moved it.
func (e LaterEdit) mayMoveContent(hash client.Hash) bool {
	return e.createsOtherPath || e.otherHashes[hash]
}

// Plan lists the files that differ from their state before the reverted changes, sorted by path.
type Plan struct {
	// head is the position of every Current entry.
	head         uint64
	Restorations []Restoration
	// LaterEdits are left as they are, because restoring them would also undo other work.
	LaterEdits []LaterEdit
	// UnchangedFiles are those of LaterEdits that have their previous state, so not even a forced revert writes them.
	UnchangedFiles []LaterEdit

	files map[string]*fileHistory
	// unlistedEdits are later edits of paths that need no restoration. Files that depend on them are left out.
	unlistedEdits []LaterEdit
	isForced      bool
	// IgnoresDependencies restores the files that depend on a later edit, although that may split a move.
	IgnoresDependencies bool
	// groups and possibleMoves are nil until loadGroups has run.
	groups        pathGroups
	possibleMoves []possibleMove
}

// fileHistory is what the reverted changes did to one path.
type fileHistory struct {
	Restoration
	firstPosition, lastPosition uint64
	// version is the file's version after lastPosition.
	version uint64
	// result is the file's entry after lastPosition.
	result client.Entry
	// edits are the reverted operations, oldest first.
	edits []fileEdit
}

// fileEdit is one reverted operation. An absent side has version 0.
type fileEdit struct {
	position      uint64
	before, after client.Entry
	// hasForeignBase means that another change wrote before, between two reverted changes.
	hasForeignBase bool
}

func (f *fileHistory) hasForeignBase() bool {
	return slices.ContainsFunc(f.edits, func(edit fileEdit) bool { return edit.hasForeignBase })
}

// isCreatedAndRemoved reports whether the reverted changes created the file, and another change deleted or moved it.
func (f *fileHistory) isCreatedAndRemoved() bool {
	return f.Previous.Version == 0 && f.result.Version != 0 && f.Current.Version == 0
}

// overwritesForeignEdit reports whether the file is as the reverted changes left it, and one of them replaced another change's new content.
func (f *fileHistory) overwritesForeignEdit() bool {
	return f.Current.Version == f.version && slices.ContainsFunc(f.edits, func(edit fileEdit) bool {
		return edit.hasForeignBase && edit.before.SHA256 != f.Previous.SHA256
	})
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
	return PlanAgentFile(ctx, store, agent, since, "")
}

// PlanAgentFile is PlanAgent for only the file at path, unless path is empty.
func PlanAgentFile(ctx context.Context, store *client.Client, agent string, since uint64, path string) (*Plan, error) {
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
	if path != "" {
		if p.files[path] == nil {
			return nil, fmt.Errorf("agent %q has not changed the file %q after position %d", agent, path, since)
		}
		p.files = map[string]*fileHistory{path: p.files[path]}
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
		file, edit := p.files[operation.Path], fileEdit{position: published.Position}
		if file == nil {
			file = &fileHistory{firstPosition: published.Position}
			p.files[operation.Path] = file
		} else {
			edit.before = file.edits[len(file.edits)-1].after
			edit.hasForeignBase = operation.BaseSequence == 0 && operation.BaseVersion != file.version
		}
		if operation.Kind == client.KindPut {
			edit.after = client.Entry{Path: operation.Path, Version: published.Position, Size: operation.Size, SHA256: operation.SHA256}
		}
		file.lastPosition, file.version, file.edits = published.Position, edit.after.Version, append(file.edits, edit)
	}
}

func isSameFile(left, right client.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

// entryRequests maps a position and a path to the entry that is to be set from that tree.
type entryRequests map[uint64]map[string]*client.Entry

func (r entryRequests) addRequest(position uint64, path string, destination *client.Entry) {
	if r[position] == nil {
		r[position] = map[string]*client.Entry{}
	}
	r[position][path] = destination
}

func (p *planner) statFiles(ctx context.Context, requests entryRequests) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for position, destinations := range requests {
		group.Go(func() error {
			entries, err := p.store.NewSnapshot(position).StatFiles(ctx, slices.Sorted(maps.Keys(destinations)))
			for _, entry := range entries {
				*destinations[entry.Path] = entry
			}
			return err
		})
	}
	return group.Wait()
}

func (p *planner) loadEntries(ctx context.Context) error {
	requests, resultRequests := entryRequests{}, entryRequests{}
	for path, file := range p.files {
		requests.addRequest(p.head, path, &file.Current)
		for index, edit := range file.edits {
			if index == 0 || edit.hasForeignBase {
				requests.addRequest(edit.position-1, path, &file.edits[index].before)
			}
		}
	}
	if err := p.statFiles(ctx, requests); err != nil {
		return err
	}
	for path, file := range p.files {
		if file.Previous, file.result = file.edits[0].before, file.Current; file.Current.Version != file.version {
			resultRequests.addRequest(file.lastPosition, path, &file.result)
		}
	}
	return p.statFiles(ctx, resultRequests)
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
	if err := p.loadEntries(ctx); err != nil {
		return nil, err
	}
	paths := slices.Sorted(maps.Keys(p.files))
	changedPaths, err := p.selectChangedPaths(ctx, paths)
	if err != nil {
		return nil, err
	}
	plan := &Plan{head: p.head, files: p.files}
	var undoneEdits []LaterEdit
	for _, path := range paths {
		file := p.files[path]
		_, isChanged := slices.BinarySearch(changedPaths, path)
		switch {
		// Later edits that cancel out do not count, so changes can be reverted one by one, newest first.
		case !file.hasForeignBase() && isSameFile(file.result, file.Current):
			if isChanged {
				plan.Restorations = append(plan.Restorations, file.Restoration)
			}
		case isChanged:
			plan.LaterEdits = append(plan.LaterEdits, LaterEdit{Restoration: file.Restoration})
		// A path that is as it was still matters if another change removed the content that it got, or edited it in between.
		case file.isCreatedAndRemoved(), file.overwritesForeignEdit(),
			len(changedPaths) > 0 && (file.Previous.Version == 0 || file.hasForeignBase()):
			plan.unlistedEdits = append(plan.unlistedEdits, LaterEdit{Restoration: file.Restoration})
		case len(changedPaths) > 0 && file.result.Size > 0:
			undoneEdits = append(undoneEdits, LaterEdit{Restoration: file.Restoration})
		}
	}
	err = p.attributeEdits(ctx, plan.LaterEdits, plan.unlistedEdits, undoneEdits)
	for _, edit := range plan.unlistedEdits {
		// Created content may remain at a path that the revert does not cover, and overwritten work stays lost.
		file := p.files[edit.Current.Path]
		if file.isCreatedAndRemoved() && edit.mayMoveContent(file.result.SHA256) || file.overwritesForeignEdit() {
			edit.isUnchanged, edit.IsOverwritten = true, file.overwritesForeignEdit()
			plan.LaterEdits, plan.UnchangedFiles = append(plan.LaterEdits, edit), append(plan.UnchangedFiles, edit)
		}
	}
	slices.SortFunc(plan.LaterEdits, func(left, right LaterEdit) int { return strings.Compare(left.Current.Path, right.Current.Path) })
	for _, edit := range undoneEdits {
		if edit.putsOtherPath { // the change may have moved the file's new text on, instead of reverting it
			plan.unlistedEdits = append(plan.unlistedEdits, edit)
		}
	}
	return plan, err
}

// attributeEdits sets the fields of each edit that describe its change.
func (p *planner) attributeEdits(ctx context.Context, lists ...[]LaterEdit) error {
	var editors sync.Map
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for _, edits := range lists {
		for index := range edits {
			group.Go(func() error {
				edit, err := p.findEditor(ctx, edits[index].Current.Path, &editors)
				edit.Restoration = edits[index].Restoration
				edits[index] = edit
				return err
			})
		}
	}
	return group.Wait()
}

// findEditor returns the last other change that edited path. editors maps a path to that result, so that a large change is read once.
func (p *planner) findEditor(ctx context.Context, path string, editors *sync.Map) (LaterEdit, error) {
	cached, _ := editors.Load(path)
	if edit, isCached := cached.(LaterEdit); isCached {
		return edit, nil
	}
	editsPath := func(operation client.PublishedOperation) bool { return operation.Path == path && isEdit(operation) }
	filter := client.HistoryFilter{From: p.files[path].firstPosition, To: p.head, Path: path, NewestFirst: true}
	for published, err := range p.store.ListHistory(ctx, filter) {
		if err != nil {
			return LaterEdit{}, err
		}
		if published.Status != client.StatusApplied || p.isReverted(published) || !slices.ContainsFunc(published.Operations, editsPath) {
			continue
		}
		edit := LaterEdit{Position: published.Position, Agent: published.Agent, otherHashes: map[client.Hash]bool{}}
		for _, operation := range published.Operations {
			if operation.Kind == client.KindPut && p.files[operation.Path] == nil {
				edit.putsOtherPath, edit.otherHashes[operation.SHA256] = true, true
				edit.createsOtherPath = edit.createsOtherPath || operation.BaseVersion == 0 && operation.BaseSequence == 0
			}
		}
		for _, operation := range published.Operations {
			file := p.files[operation.Path]
			if file != nil && isEdit(operation) && published.Position > file.lastPosition &&
				(file.Current.Version == published.Position || file.Current.Version == 0 && operation.Kind == client.KindDelete) {
				editors.Store(operation.Path, edit)
			}
		}
		return edit, nil
	}
	return LaterEdit{}, nil
}

// IncludeLaterEdits makes the plan restore the files that others have edited too.
func (p *Plan) IncludeLaterEdits() {
	for _, edit := range p.LaterEdits {
		if !edit.isUnchanged {
			p.Restorations = append(p.Restorations, edit.Restoration)
		}
	}
	p.LaterEdits, p.unlistedEdits, p.isForced = nil, nil, true
}
