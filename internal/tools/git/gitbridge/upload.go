package gitbridge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// Another agent's change waits behind at most one change of each job, so changes
// are small. journal/import.md has the effect on latency.
const (
	maxChangeFiles = 256
	maxChangeBytes = 1 << 20
)

type importRun struct {
	store      *client.Client
	sequencers *control.Client
	options    ImportOptions
	source     source
	agents     []*client.Agent
	// existing is the store before this run. It includes every change of an interrupted run.
	existing client.Snapshot
	lineage  lineage
	// sourceID identifies the source's path on this host. directoryID is sourceID, or "" if the source is a commit.
	sourceID, directoryID string
	// sparsePaths are absent from a directory without being deleted.
	sparsePaths     map[string]bool
	sparseCheckouts sparseCheckouts
	// nonstandardModes is the result of listNonstandardModes.
	nonstandardModes map[string]string
	// adoptedFiles is the result of listAdoptedFiles.
	adoptedFiles map[string]client.Entry
	// rollbackGuard is the result of findRollbackGuard.
	rollbackGuard client.Entry
	// plan is nil if the import may change any path.
	plan  *importPlan
	pacer *pacer
	// recordStart runs before each save, and takes effect once.
	recordStart func() error
	// saveChange outlasts the failure of another job, because a rollback needs the outcome of every change.
	saveChange func(*client.Agent, []client.Operation) (client.Receipt, error)

	mutex  sync.Mutex
	result ImportResult
	// sourceDigest is the tree digest of the files done so far.
	sourceDigest client.Hash
	// savedPositions has this run's applied changes. It may be incomplete if saveErr is set.
	savedPositions map[uint64]bool
	saveErr        error
}

// fileBatch becomes one change. A file with mode 0 is deleted.
type fileBatch struct {
	files     []sourceFile
	byteCount uint64
	// depthSum is at least the number of directories above the files.
	depthSum int
}

func (r *importRun) saveTree(ctx context.Context) (err error) {
	defer r.closeAgents(ctx)
	if err := r.openAgents(ctx); err != nil {
		return err
	}
	if err := r.loadStoreState(ctx); err != nil {
		return err
	}
	startPosition := r.existing.Position()
	r.result.Position, r.pacer = startPosition, &pacer{jobCount: len(r.agents), startPosition: startPosition}
	r.recordStart = sync.OnceValue(func() error {
		return r.addRecord(ctx, protocol.ImportRecord{
			Commit: r.result.Commit, Directory: r.directoryID, Position: startPosition,
			State: protocol.ImportStarted, Writer: computeID(r.options.Agent, r.formatMessage()), IsReplace: r.options.Replace,
		})
	})
	r.savedPositions = map[uint64]bool{}
	r.saveChange = func(agent *client.Agent, operations []client.Operation) (client.Receipt, error) {
		receipt, err := saveretry.SaveChange(ctx, agent, client.Change{Message: r.formatMessage(), Files: operations})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.savedPositions[receipt.Position], r.saveErr = receipt.Status == client.StatusApplied, cmp.Or(r.saveErr, err)
		return receipt, err
	}
	if r.plan, err = r.buildPlan(ctx); err != nil {
		return err
	}
	if r.adoptedFiles, err = r.listAdoptedFiles(ctx); err != nil {
		return err
	}
	if r.rollbackGuard, err = r.findRollbackGuard(ctx); err != nil {
		return err
	}
	if err = r.runJobs(ctx, r.listDeletions(ctx), r.deleteBatch); err == nil {
		err = r.runJobs(ctx, r.source.listFiles(ctx), r.putBatch)
	}
	if errors.Is(err, errLostConflict) {
		return r.rollBackChanges(ctx, err)
	} else if err != nil {
		return err
	}
	complete, err := r.store.NewSnapshot(r.result.Position).GetHead(ctx)
	if err != nil {
		return err
	}
	r.result.IsExact = complete.TreeDigest == r.sourceDigest
	return r.recordCompletion(ctx, r.listSupersededDirectories())
}

// loadStoreState reads the records before the head, so that none is after it.
func (r *importRun) loadStoreState(ctx context.Context) error {
	tags, err := r.store.ListTags(ctx)
	if err != nil {
		return err
	}
	head, err := r.store.GetHead(ctx)
	r.existing, r.lineage = r.store.NewSnapshot(head.Position), parseLineage(tags, unboundedPosition)
	return err
}

func listAgentNames(agent string, jobCount int) (names []string) {
	if jobCount == 1 {
		return []string{agent}
	}
	for index := range jobCount {
		names = append(names, fmt.Sprintf("%s-%d", agent, index+1))
	}
	return names
}

// openAgents fences an interrupted run, and waits until its last changes are published.
func (r *importRun) openAgents(ctx context.Context) error {
	r.agents = make([]*client.Agent, r.options.JobCount)
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range listAgentNames(r.options.Agent, r.options.JobCount) {
		group.Go(func() (err error) {
			if r.agents[index], err = r.store.OpenAgent(ctx, name); err == nil && r.agents[index].NextSequence() > 1 {
				_, err = r.store.WaitForOutcome(ctx, name, r.agents[index].NextSequence()-1)
			}
			return err
		})
	}
	return group.Wait()
}

func (r *importRun) closeAgents(ctx context.Context) {
	var group sync.WaitGroup
	for _, agent := range r.agents {
		if agent != nil {
			group.Go(func() { agent.Close(ctx) })
		}
	}
	group.Wait()
}

type batchProcessor func(context.Context, *client.Agent, contentReader, fileBatch) error

// runJobs distributes batches of files to one job for each agent.
func (r *importRun) runJobs(ctx context.Context, files iter.Seq2[sourceFile, error], process batchProcessor) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan fileBatch)
	// Memory is bounded by one file of the largest size, however many jobs meet large files.
	byteBudget := semaphore.NewWeighted(change.MaxFileBytes)
	for _, agent := range r.agents {
		group.Go(func() error {
			reader, err := r.source.openContentReader(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			for batch := range batches {
				weight := int64(min(batch.byteCount, change.MaxFileBytes))
				if err := byteBudget.Acquire(ctx, weight); err != nil {
					return err
				}
				if err := process(ctx, agent, reader, batch); err != nil {
					return err
				}
				byteBudget.Release(weight)
				r.options.MarkProgress()
			}
			return nil
		})
	}
	group.Go(func() error { return sendBatches(ctx, files, batches) })
	return group.Wait()
}

// sendBatches groups files into batches, and closes the channel afterwards.
func sendBatches(ctx context.Context, files iter.Seq2[sourceFile, error], batches chan<- fileBatch) error {
	defer close(batches)
	var batch fileBatch
	sendBatch := func() error {
		if len(batch.files) == 0 {
			return nil
		}
		select {
		case batches <- batch:
			batch = fileBatch{}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for file, err := range files {
		depth := strings.Count(file.path, "/")
		if err == nil && (len(batch.files) == maxChangeFiles || batch.byteCount+file.size > maxChangeBytes ||
			batch.depthSum+depth > change.MaxDirectories) {
			err = sendBatch()
		}
		if err != nil {
			return err
		}
		batch.files, batch.byteCount, batch.depthSum = append(batch.files, file), batch.byteCount+file.size, batch.depthSum+depth
	}
	return sendBatch()
}

func statFiles(ctx context.Context, snapshot client.Snapshot, files []sourceFile) ([]client.Entry, error) {
	paths, absent := make([]string, len(files)), make([]client.Entry, len(files))
	for index, file := range files {
		paths[index], absent[index].Path = file.path, file.path
	}
	if snapshot.Position() == 0 || len(files) == 0 {
		return absent, nil
	}
	return snapshot.StatFiles(ctx, paths)
}

func (r *importRun) deleteBatch(ctx context.Context, agent *client.Agent, _ contentReader, batch fileBatch) error {
	entries, err := statFiles(ctx, r.existing, batch.files)
	if err != nil {
		return err
	}
	operations := make([]client.Operation, len(entries))
	for index, entry := range entries {
		operations[index] = client.Delete(entry.Path, client.BaseVersion(entry.Version))
	}
	return r.saveOperations(agent, operations, func() { r.result.DeletedCount += uint64(len(operations)) })
}

func (r *importRun) putBatch(ctx context.Context, agent *client.Agent, reader contentReader, batch fileBatch) error {
	entries, err := statFiles(ctx, r.existing, batch.files)
	if err != nil {
		return err
	}
	contents := make([][]byte, len(batch.files))
	if err := reader.readContents(batch.files, func(index int, content []byte) { contents[index] = content }); err != nil {
		return err
	}
	var operations []client.Operation
	var digest client.Hash
	var equalEntries []client.Entry
	repairs := map[string]client.Operation{}
	for index, file := range batch.files {
		hash, existing := sha256.Sum256(contents[index]), entries[index]
		digest = digest.Add(change.HashEntry(file.path, file.mode, hash))
		put := client.Put(file.path, contents[index], client.BaseVersion(existing.Version)).WithMode(file.mode)
		if existing.Mode == file.mode && existing.SHA256 == hash {
			isGuard := file.path == r.rollbackGuard.Path && existing.Version == r.rollbackGuard.Version
			if _, isAdopted := r.adoptedFiles[file.path]; isAdopted || isGuard {
				operations = append(operations, put)
			} else {
				equalEntries, repairs[file.path] = append(equalEntries, existing), put
			}
			continue
		}
		if r.plan == nil || r.plan.writtenPaths[file.path] {
			operations = append(operations, put)
		} else if !r.plan.keptPaths[file.path] {
			return fmt.Errorf("%q changed during the import; run the import again", file.path)
		}
	}
	undecodablePaths, err := r.store.FindUndecodablePaths(ctx, equalEntries)
	if err != nil {
		return err
	}
	for _, path := range undecodablePaths {
		operations = append(operations, repairs[path])
	}
	return r.saveOperations(agent, operations, func() {
		r.sourceDigest = r.sourceDigest.Add(digest)
		r.result.SavedCount += uint64(len(operations))
		r.result.DoneFileCount += uint64(len(batch.files))
		r.result.DoneByteCount += batch.byteCount
	})
}

// saveOperations saves one change unless it is empty, and then calls countResult under the mutex.
func (r *importRun) saveOperations(agent *client.Agent, operations []client.Operation, countResult func()) (err error) {
	var receipt client.Receipt
	if len(operations) > 0 {
		if err := r.recordStart(); err != nil {
			return err
		}
		start := time.Now()
		if receipt, err = r.saveChange(agent, operations); err != nil {
			return err
		}
		if receipt.Status != client.StatusApplied {
			return describeLoss(receipt)
		}
		time.Sleep(r.pacer.computePause(time.Now(), receipt.Position, time.Since(start)))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Position = max(r.result.Position, receipt.Position)
	countResult()
	if r.options.ReportProgress != nil {
		r.options.ReportProgress(r.result.ImportProgress)
	}
	return nil
}

func (r *importRun) formatMessage() string {
	if r.result.Commit != "" {
		return commitMessagePrefix + r.result.Commit
	}
	return directoryMessagePrefix + filepath.Base(r.options.Source)
}
