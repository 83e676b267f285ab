package gitimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// rebaseTimeout bounds the merges in memory of one change.
const rebaseTimeout = time.Minute

// changeWriter saves an import's changes, as one agent for each job.
type changeWriter struct {
	*importRun
	// agents are nil in a dry run.
	agents []*client.Agent
	pacer  *pacer

	// mutex guards the remaining fields and importRun.result.
	mutex sync.Mutex
	// attempt is this run's start record, once it has one.
	attempt  *protocol.ImportRecord
	hasSaved bool
}

// upload is one pass that writes files to the store.
type upload struct {
	source gitrepo.Source
	// base has the versions that the files replace.
	base client.Snapshot
	// skippedPaths stay as they are stored. If allowedPaths is set, any other file must be stored already.
	skippedPaths, allowedPaths map[string]bool
	// adoptedPaths are saved even if they are equal, so that the history shows them as this import's.
	adoptedPaths map[string]bool
	// mergedPaths have agents' edits.
	mergedPaths map[string]bool
	// rebases means that a change which loses is merged again in memory, which takes far less time than git does.
	rebases bool

	// The pass sets the remaining fields. isAtomic means that it is one change.
	isAtomic bool
	// digest is the tree digest of its files.
	digest client.Hash
	// lostFiles are those of the changes that lost a conflict, and lastConflict is one of the causes.
	lostFiles    []gitrepo.File
	lastConflict client.Conflict
}

// openAgents fences an interrupted run, and waits until its last changes are published.
func (w *changeWriter) openAgents(ctx context.Context) error {
	if w.options.IsDryRun {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range w.agents {
		name := w.options.Agent
		if len(w.agents) > 1 {
			name = fmt.Sprintf("%s-%d", name, index+1)
		}
		group.Go(func() (err error) {
			w.agents[index], _, err = saveretry.OpenSettledAgent(ctx, w.store, name)
			return err
		})
	}
	return group.Wait()
}

func (w *changeWriter) closeAgents(ctx context.Context) {
	var group sync.WaitGroup
	for _, agent := range w.agents {
		if agent != nil {
			group.Go(func() { agent.Close(ctx) })
		}
	}
	group.Wait()
}

// saveStreams saves the deletions first, because a put may need their paths.
func (w *changeWriter) saveStreams(ctx context.Context, pass *upload, deletions, puts iter.Seq2[gitrepo.File, error]) error {
	saveBatch := func(ctx context.Context, jobIndex int, reader gitrepo.ContentReader, batch fileBatch) error {
		return w.saveBatch(ctx, pass, w.agents[jobIndex], reader, batch)
	}
	if err := w.runJobs(ctx, pass.source, deletions, saveBatch); err != nil {
		return err
	}
	return w.runJobs(ctx, pass.source, puts, saveBatch)
}

func (w *changeWriter) saveAtomicBatch(ctx context.Context, pass *upload, batch fileBatch) error {
	pass.isAtomic = true
	reader, err := pass.source.OpenContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	return w.saveBatch(ctx, pass, w.agents[0], reader, batch)
}

// batchChange is the part of a batch that the store lacks.
type batchChange struct {
	client.Change
	// files has one element for each operation.
	files []gitrepo.File
	// digest is the tree digest of the whole batch.
	digest client.Hash
}

func (w *changeWriter) buildChange(ctx context.Context, pass *upload, reader gitrepo.ContentReader, batch fileBatch) (*batchChange, error) {
	entries, statErr := lineage.StatFiles(ctx, pass.base, batch.files)
	contents, readErr := readBatch(reader, batch)
	if err := cmp.Or(statErr, readErr); err != nil {
		return nil, err
	}
	built := &batchChange{Change: client.Change{Message: w.formatMessage()}}
	addOperation := func(index int) {
		file, base := batch.files[index], client.BaseVersion(entries[index].Version)
		operation := client.Delete(file.Path, base)
		if isPut(file) {
			operation = client.Put(file.Path, contents[index], base).WithMode(file.Mode)
		}
		built.Files, built.files = append(built.Files, operation), append(built.files, file)
		if pass.mergedPaths[file.Path] {
			built.Message = lineage.MergeMessagePrefix + w.result.Commit
		}
	}
	var equalEntries []client.Entry
	for index, file := range batch.files {
		target := client.Entry{Mode: file.Mode}
		if isPut(file) {
			target.SHA256 = sha256.Sum256(contents[index])
			built.digest = built.digest.Add(change.HashEntry(file.Path, file.Mode, target.SHA256))
		}
		switch isEqual := lineage.IsSameFile(entries[index], target); {
		case pass.skippedPaths[file.Path], isEqual && isDeletion(file):
		case isEqual && !pass.adoptedPaths[file.Path]:
			equalEntries = append(equalEntries, entries[index])
		case isEqual || pass.allowedPaths == nil || pass.allowedPaths[file.Path]:
			addOperation(index)
		default:
			return nil, fmt.Errorf("%q changed during the import; run the import again", file.Path)
		}
	}
	undecodablePaths, err := w.store.FindUndecodablePaths(ctx, equalEntries)
	for _, path := range undecodablePaths {
		addOperation(slices.IndexFunc(batch.files, func(file gitrepo.File) bool { return file.Path == path }))
	}
	return built, err
}

func (w *changeWriter) saveBatch(
	ctx context.Context, pass *upload, agent *client.Agent, reader gitrepo.ContentReader, batch fileBatch,
) error {
	built, err := w.buildChange(ctx, pass, reader, batch)
	if err != nil {
		return err
	}
	receipt := client.Receipt{Outcome: client.Outcome{Status: client.StatusApplied}}
	if len(built.files) > 0 && !w.options.IsDryRun {
		if err := w.recordStart(ctx); err != nil {
			return err
		}
		start := time.Now()
		if receipt, err = saveretry.SaveChange(ctx, agent, built.Change); err != nil {
			return err
		}
		if len(receipt.Conflicts) > 0 && pass.rebases {
			built.Message = lineage.MergeMessagePrefix + w.result.Commit
			if receipt, err = rebaseChange(ctx, agent, built.Change, receipt); err != nil {
				return err
			}
		}
		if receipt.Status != client.StatusApplied && len(receipt.Conflicts) == 0 {
			return fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
		}
		if pause := w.pacer.computePause(time.Now(), receipt.Position, time.Since(start)); !pass.isAtomic {
			time.Sleep(pause)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pass.digest = pass.digest.Add(built.digest)
	if receipt.Status != client.StatusApplied {
		pass.lostFiles, pass.lastConflict = append(pass.lostFiles, built.files...), receipt.Conflicts[0]
		return nil
	}
	w.result.Position, w.hasSaved = max(w.result.Position, receipt.Position), w.hasSaved || receipt.Position != 0
	w.countBatch(batch, built.files)
	return nil
}

// rebaseChange returns a conflict if lost does not merge in memory.
func rebaseChange(ctx context.Context, agent *client.Agent, lost client.Change, receipt client.Receipt) (client.Receipt, error) {
	rebaseContext, cancel := context.WithTimeout(ctx, rebaseTimeout)
	defer cancel()
	last, err := agent.RetryWithRebase(rebaseContext, lost, receipt)
	if err != nil && rebaseContext.Err() != nil && ctx.Err() == nil {
		err = describeContention(receipt.Conflicts[0])
	}
	return last, err
}

func describeContention(conflict client.Conflict) error {
	return fmt.Errorf("agents saved %q during every merge, such as agent %s at position %d; run the import again when they save it less often",
		conflict.Path, conflict.Agent, conflict.Position)
}

func (w *changeWriter) countBatch(batch fileBatch, saved []gitrepo.File) {
	for _, file := range saved {
		if isPut(file) {
			w.result.SavedCount++
		} else {
			w.result.DeletedCount++
		}
		if w.options.IsDryRun {
			w.result.Changes = append(w.result.Changes, FileChange{file.Path, isDeletion(file)})
		}
	}
	for _, file := range batch.files {
		if isPut(file) {
			w.result.DoneFileCount, w.result.DoneByteCount = w.result.DoneFileCount+1, w.result.DoneByteCount+file.Size
		}
	}
	if w.options.ReportProgress != nil {
		w.options.ReportProgress(w.result.Progress)
	}
}
