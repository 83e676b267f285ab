package checkout

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// reasonIrreversible blocks a file that was edited after the preflight, which would have refused the sync.
const reasonIrreversible = "its edit would not survive a sync back from this earlier position"

// preflight finds the local edits that need more than a merge at their own path, before a sync writes anything.
type preflight struct {
	*syncRun
	// batchCount counts the batches of differences, and firstBatch spares a second listing of a single one.
	batchCount int
	firstBatch []update
	// isRemoved holds the tracked paths that the target lacks.
	isRemoved map[string]bool
	// isDeletionBlocked holds the deleted paths that get ConflictRenamedInStore.
	isDeletionBlocked map[string]bool

	mutex sync.Mutex
	// deletedFiles and editedFiles are the updates of isRemoved that have a local edit, by path.
	deletedFiles, editedFiles map[string]*update
	irreversiblePaths         []string
}

// runPreflight refuses a sync that would lose an edit. Otherwise it records the conflicts
// with removed directories and the unsaved deletions, and carries edits along renames.
func (r *syncRun) runPreflight(ctx context.Context) (_ *preflight, err error) {
	p := &preflight{
		syncRun: r, isRemoved: map[string]bool{}, isDeletionBlocked: map[string]bool{},
		deletedFiles: map[string]*update{}, editedFiles: map[string]*update{},
	}
	if r.withheld, err = loadWithheldSet(r.Checkout); err != nil {
		return nil, err
	}
	// At position 0 every record is unaligned, so the differences have no edit unless they are before the latest position.
	if r.GetPosition() > 0 || r.isBeforeLatest() {
		err = r.processTargetDifferences(ctx, func(ctx context.Context, batch []update) error {
			if p.batchCount++; p.batchCount == 1 {
				p.firstBatch = slices.Clone(batch)
			}
			return p.inspectBatch(ctx, batch)
		})
	}
	var unaligned []update
	if err == nil {
		unaligned, err = r.listUnalignedUpdates(ctx, r.target.Position)
	}
	if err == nil {
		err = p.inspectBatch(ctx, unaligned)
	}
	if err != nil {
		return nil, err
	}
	return p, p.settleEdits(ctx)
}

func (r *syncRun) isBeforeLatest() bool {
	return r.target.Position < max(r.metadata.LatestPosition, r.GetPosition())
}

func (p *preflight) inspectBatch(ctx context.Context, updates []update) error {
	deletions, writes, err := p.classifyUpdates(updates)
	if err != nil {
		return err
	}
	deletions = slices.DeleteFunc(deletions, func(u *update) bool { return p.isRemoved[u.target.Path] })
	for _, deletion := range deletions {
		p.isRemoved[deletion.target.Path] = true
	}
	writes = slices.DeleteFunc(writes, func(u *update) bool { return !u.isBeforeLatest || u.keepsState() })
	return p.processUpdates(ctx, slices.Concat(deletions, writes), func(cursor *localfs.Cursor, u *update) error {
		return p.inspectUpdate(ctx, cursor, u)
	})
}

func (p *preflight) inspectUpdate(ctx context.Context, cursor *localfs.Cursor, u *update) error {
	local, err := inspectPath(cursor, u.target.Path, &u.base)
	isRemoved := getEntryState(&u.target).isAbsent()
	if errors.Is(err, errChangedDuringRead) || err == nil && (local.fileState == u.base.fileState || local.isAbsent() && !isRemoved) {
		return nil
	}
	if err == nil && !isRemoved {
		var contents [][]byte
		if contents, err = p.fetchContents(ctx, []*update{u}); err == nil && u.blockReason == "" {
			_, err = p.mergeEdit(ctx, u, &local, contents[0])
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch path := u.target.Path; {
	case local.isAbsent():
		p.deletedFiles[path] = u
	case u.blockReason == reasonIrreversible, isRemoved && u.isBeforeLatest:
		p.irreversiblePaths = append(p.irreversiblePaths, path)
	case isRemoved:
		p.editedFiles[path] = u
	}
	return err
}

func (p *preflight) settleEdits(ctx context.Context) error {
	deletedBases, err := p.listDeletedBases()
	if err != nil {
		return err
	}
	renames, err := p.findWritableRenames(ctx, deletedBases)
	if err != nil {
		return err
	}
	if p.isBeforeLatest() { // no sync carries a deletion back
		p.irreversiblePaths = slices.AppendSeq(p.irreversiblePaths, maps.Keys(renames))
	}
	if len(p.irreversiblePaths) > 0 {
		return p.newIrreversibleEditError()
	}
	if err := p.recordRemovedDirectories(ctx); err != nil {
		return err
	}
	if err := p.recordMovedFiles(ctx, deletedBases, renames); err != nil {
		return err
	}
	if err := p.recordDeletions(deletedBases, renames); err != nil {
		return err
	}
	return p.carryEdits(ctx, slices.Collect(maps.Values(p.editedFiles)), renames)
}

// listDeletedBases returns the bases of deletedFiles and of the deferred deletions.
func (p *preflight) listDeletedBases() (map[string]record, error) {
	bases := map[string]record{}
	for path, u := range p.deletedFiles {
		bases[path] = u.base
	}
	return bases, p.viewState(func(state *transaction) error {
		return state.Bucket(deletionsBucket).ForEach(func(path, encoded []byte) (err error) {
			bases[string(path)], err = decodeRecord(encoded)
			return err
		})
	})
}

// findWritableRenames returns the renames of deletedBases and editedFiles to paths that this checkout can hold.
func (p *preflight) findWritableRenames(ctx context.Context, deletedBases map[string]record) (map[string]client.Entry, error) {
	var files []fileVersion
	for path, base := range deletedBases {
		files = append(files, fileVersion{path, base.version})
	}
	for path, u := range p.editedFiles {
		files = append(files, fileVersion{path, u.base.version})
	}
	renames, unknownPaths, err := findRenames(ctx, p.store, files, p.target.Position)
	slices.Sort(unknownPaths)
	for _, path := range unknownPaths {
		if _, isDeleted := deletedBases[path]; isDeleted && !p.isBeforeLatest() {
			p.blockDeletion(path, "you deleted it, and the store may have renamed it: the change that removed it there has expired")
		}
	}
	prefixes, sourceCounts := p.GetSettings().Prefixes, map[string]int{}
	for _, target := range renames {
		sourceCounts[target.Path]++
	}
	// A lazy file at a new path occupies it as a local one does.
	if claimErr := p.claimPaths(ctx, p.store, slices.Collect(maps.Keys(sourceCounts))); !isRemovedFromStore(claimErr) {
		err = errors.Join(err, claimErr)
	}
	for _, path := range slices.Sorted(maps.Keys(renames)) {
		newPath := renames[path].Path
		isWritable := isSelected(newPath, prefixes) && !isReservedPath(newPath) && sourceCounts[newPath] == 1
		if !isWritable {
			delete(renames, path)
		}
		if _, isDeleted := deletedBases[path]; isDeleted && !p.isBeforeLatest() {
			err = errors.Join(err, p.checkDeletionCanFollow(path, newPath, isWritable))
		}
	}
	return renames, err
}

// checkDeletionCanFollow adds path to isDeletionBlocked, unless newPath is free or is a new local file, which the sync then merges.
func (p *preflight) checkDeletionCanFollow(path, newPath string, isWritable bool) error {
	if isWritable {
		if lacksFileIn(p.root, newPath) {
			return nil
		}
		base, recordErr := p.loadRecord(newPath)
		isOmitted, rulesErr := p.withheld.isOmitted(p.withheld.rules.former, newPath)
		if err := errors.Join(recordErr, rulesErr); err != nil || base.isAbsent() && !isOmitted {
			return err
		}
	}
	reason := fmt.Sprintf("you deleted it, but the store renamed it to %s, where the deletion cannot follow", gitformat.QuotePath(newPath))
	if !isSelected(newPath, p.GetSettings().Prefixes) {
		reason += fmt.Sprintf("; run `cutlog sync --add %s` to let it follow", gitformat.QuoteShellWord(":/"+newPath))
	}
	p.blockDeletion(path, reason)
	return nil
}

func (p *preflight) blockDeletion(path, reason string) {
	p.isDeletionBlocked[path] = true
	p.result.Skipped = append(p.result.Skipped, Omission{path, reason})
}

// recordDeletions defers the unsaved deletions that a later position needs, and moves those of renamed files to the new paths.
// It precedes every write, after which a directory of the target could pass for a deleted submodule.
func (p *preflight) recordDeletions(deletedBases map[string]record, renames map[string]client.Entry) error {
	conflicts, err := p.loadBucket(conflictsBucket)
	if err != nil {
		return err
	}
	newPaths := map[string]string{}
	for path := range deletedBases {
		target, isRenamed := renames[path]
		switch {
		case isRenamed && lacksFileIn(p.root, target.Path):
			newPaths[path] = target.Path
		case p.isDeletionBlocked[path] || ConflictKind(conflicts[path]) == ConflictRenamedInStore,
			p.deletedFiles[path] != nil && p.deletedFiles[path].isBeforeLatest && !isRenamed:
			newPaths[path] = path
		}
	}
	paths := slices.Sorted(maps.Keys(newPaths))
	if len(paths) == 0 {
		return nil
	}
	err = p.updateState(func(state *transaction) (err error) {
		state.SyncTarget = new(p.target)
		for _, path := range paths {
			if newPaths[path] != path {
				err = errors.Join(err, state.addUnreportedRename(Rename{path, newPaths[path]}))
			}
			err = errors.Join(err, state.deferDeletion(path, newPaths[path], deletedBases[path]),
				state.replaceRecord(path, &record{}), state.markUnaligned(path), state.setRenameConflict(path, p.isDeletionBlocked[path]))
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.pruneDirectories(paths, nil)
}

func (p *preflight) newIrreversibleEditError() error {
	slices.Sort(p.irreversiblePaths)
	list := formatPathList(slices.Compact(p.irreversiblePaths))
	directory := fmt.Sprintf("%s-at-%d", p.GetDirectory(), p.target.Position)
	if _, err := os.Lstat(directory); err == nil {
		directory += "-" + strings.ToLower(rand.Text()[:6])
	}
	command := fmt.Sprintf("cutlog checkout %s --at %d", gitformat.QuoteShellWord(directory), p.target.Position)
	for _, prefix := range p.GetSettings().Prefixes {
		if prefix != "" {
			command += " --prefix " + gitformat.QuoteShellWord(":/"+prefix)
		}
	}
	return fmt.Errorf("nothing was changed, because these unsaved edits would not survive a sync to the earlier position %d and back:%s\n"+
		"save or discard them first, or run `%s` to get that position in another directory", p.target.Position, list, command)
}
