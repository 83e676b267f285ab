package gitbridge

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// importPlan compares the source with a store that already has a history. It finds
// every refusal before anything is saved, and the files that upstream has deleted.
type importPlan struct {
	*importRun
	// preservedPosition is the newest position whose tree git has, so that overwriting that tree loses nothing.
	preservedPosition uint64
	// mergedPosition is the newest position whose export the source commit contains, or 0.
	mergedPosition uint64
	// importedPosition is where the previous import was complete, if that is after preservedPosition.
	importedPosition uint64
	// isDescendant means that the source descends from the previous import. upstreamDeletions is known only then.
	isDescendant      bool
	upstreamDeletions map[string]bool
	// sharesPath is set if the source has a path that the store had after the previous import.
	sharesPath atomic.Bool
	// messages maps a position to its change's message.
	messages sync.Map
	refusals refusalList
	// deletions is guarded by the run's mutex.
	deletions []sourceFile
}

// planDeletions returns the stored files to delete, or an error if the import would lose work that git does not have.
func (r *importRun) planDeletions(ctx context.Context) (iter.Seq2[sourceFile, error], error) {
	plan := &importPlan{importRun: r}
	if r.existing.Position() > 0 && !r.options.Force {
		if err := plan.compareTrees(ctx); err != nil {
			return nil, err
		}
	}
	if r.options.Replace {
		return r.listSurplusFiles(ctx), plan.refusals.buildError(
			"it would discard work on %d files that is in no export in the source; export and merge it first, or add --force")
	}
	deletions := func(yield func(sourceFile, error) bool) {
		for _, file := range plan.deletions {
			if !yield(file, nil) {
				return
			}
		}
	}
	return deletions, plan.refusals.buildError("the store differs in %d files; --replace makes the store's tree equal to the source")
}

func (p *importPlan) compareTrees(ctx context.Context) error {
	p.preservedPosition = p.lineage.findImport(isExactImport).Position
	if source, isCommit := p.source.(commitSource); isCommit {
		if err := p.inspectRepository(ctx, source); err != nil {
			return err
		}
	}
	p.importedPosition = max(p.preservedPosition, p.lineage.newest.Position)
	for _, tag := range p.tags {
		if tag.Name == p.options.Tag || tag.Name == DefaultImportTag {
			p.importedPosition = max(p.importedPosition, min(tag.Position, p.existing.Position()))
		}
	}
	if err := p.runJobs(ctx, p.source.listFiles(ctx), p.checkSourceFiles); err != nil {
		return err
	}
	if p.result.Commit == "" && !p.options.Replace {
		return nil
	}
	return p.runJobs(ctx, p.listSurplusFiles(ctx), p.checkSurplusFiles)
}

func (p *importPlan) inspectRepository(ctx context.Context, source commitSource) (err error) {
	if p.options.Replace {
		exportedPosition, err := p.findExportedPosition(ctx, source.repository, source.commit, "--all")
		p.preservedPosition = max(p.preservedPosition, exportedPosition)
		return err
	}
	// Without Replace the store also keeps the exports that are not merged yet.
	if p.mergedPosition, err = p.findExportedPosition(ctx, source.repository, source.commit); err != nil {
		return err
	}
	p.preservedPosition = max(p.preservedPosition, p.mergedPosition)
	previous := p.lineage.newest.Commit
	mergeBase, err := source.findMergeBase(ctx, source.commit, previous)
	if p.isDescendant = previous != "" && mergeBase == previous; err != nil || !p.isDescendant {
		return err
	}
	p.upstreamDeletions = map[string]bool{}
	for path, err := range source.streamFields(ctx, "log", "--format=", "--no-show-signature", "-m", "-z", "--name-only", "--no-renames",
		"--ignore-submodules=none", "--diff-filter=D", previous+".."+source.commit, "--") {
		if err != nil {
			return err
		}
		p.upstreamDeletions[path] = true
	}
	return nil
}

// storedFile is a path's entry before the import, at preservedPosition and at importedPosition.
type storedFile struct {
	current, preserved, imported client.Entry
}

func (p *importPlan) statStoredFiles(ctx context.Context, files []sourceFile) ([]storedFile, error) {
	entries := map[uint64][]client.Entry{}
	for _, position := range slices.Compact([]uint64{p.preservedPosition, p.importedPosition, p.existing.Position()}) {
		var err error
		if entries[position], err = statFiles(ctx, p.store.NewSnapshot(position), files); err != nil {
			return nil, err
		}
	}
	stored := make([]storedFile, len(files))
	for index, current := range entries[p.existing.Position()] {
		stored[index] = storedFile{current, entries[p.preservedPosition][index], entries[p.importedPosition][index]}
	}
	return stored, nil
}

func (p *importPlan) checkSourceFiles(ctx context.Context, _ *client.Agent, reader contentReader, batch fileBatch) error {
	storedFiles, err := p.statStoredFiles(ctx, batch.files)
	if err != nil {
		return err
	}
	isEqual := make([]bool, len(batch.files))
	err = reader.readContents(batch.files, func(index int, content []byte) {
		current := storedFiles[index].current
		isEqual[index] = current.Mode == batch.files[index].mode && current.SHA256 == sha256.Sum256(content)
	})
	for index, stored := range storedFiles {
		if stored.imported.Version != 0 {
			p.sharesPath.Store(true)
		}
		switch {
		case err != nil, isEqual[index]:
		case stored.current.Version != 0 && !p.options.Replace:
			p.refusals.add(stored.current.Path, fmt.Errorf("differs from the file stored at position %d", stored.current.Version))
		default:
			err = p.checkOverwrite(ctx, stored)
		}
	}
	return err
}

func (p *importPlan) checkSurplusFiles(ctx context.Context, _ *client.Agent, _ contentReader, batch fileBatch) error {
	storedFiles, err := p.statStoredFiles(ctx, batch.files)
	for _, stored := range storedFiles {
		switch path, version := stored.current.Path, stored.current.Version; {
		case err != nil:
		case p.options.Replace:
			err = p.checkOverwrite(ctx, stored)
		case p.upstreamDeletions[path] || version <= p.mergedPosition:
			err = p.checkOverwrite(ctx, stored)
			p.mutex.Lock()
			p.deletions = append(p.deletions, sourceFile{path: path})
			p.mutex.Unlock()
		case p.sharesPath.Load() && (!p.isDescendant || version > p.lineage.newest.Position):
			// The source is another version of the same project, and git cannot say whether it deleted the file.
			var message string
			if message, err = p.getMessage(ctx, version); strings.HasPrefix(message, commitMessagePrefix) {
				p.refusals.add(path, fmt.Errorf("imported from another commit at position %d, and absent from the source", version))
			}
		}
	}
	return err
}

// checkOverwrite adds a refusal if an agent has changed the file since preservedPosition.
func (p *importPlan) checkOverwrite(ctx context.Context, stored storedFile) (err error) {
	position, action := stored.current.Version, "saved"
	if position == 0 && (stored.preserved.Version != 0 || stored.imported.Version != 0) {
		action = "deleted"
		position, err = p.findDeletion(ctx, stored.current.Path)
	} else if stored.current.Mode == stored.preserved.Mode && stored.current.SHA256 == stored.preserved.SHA256 {
		return nil
	}
	if err != nil {
		return err
	}
	message, err := p.getMessage(ctx, position)
	if !strings.HasPrefix(message, commitMessagePrefix) && !strings.HasPrefix(message, directoryMessagePrefix) {
		p.refusals.add(stored.current.Path, fmt.Errorf("%s at position %d", action, position))
	}
	return err
}

// findDeletion returns the position of the change that deleted path, which is absent.
func (p *importPlan) findDeletion(ctx context.Context, path string) (uint64, error) {
	for published, err := range p.store.ListHistory(ctx, client.HistoryFilter{To: p.existing.Position(), Path: path, NewestFirst: true}) {
		if err != nil {
			return 0, err
		}
		for _, operation := range published.Operations {
			if published.Status == client.StatusApplied && operation.Kind == change.Delete && operation.Path == path {
				return published.Position, nil
			}
		}
	}
	return 0, fmt.Errorf("the history has no change that deleted %q", path)
}

func (p *importPlan) getMessage(ctx context.Context, position uint64) (string, error) {
	cached, _ := p.messages.Load(position)
	if message, isCached := cached.(string); isCached {
		return message, nil
	}
	published, err := p.store.GetChange(ctx, position)
	if err != nil {
		return "", err
	}
	p.messages.Store(position, published.Message)
	return published.Message, nil
}
