package gitimport

import (
	"context"
	"iter"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// Another agent's change waits behind at most one change of each job, so changes
// are small. journal/import.md has the effect on latency.
const (
	maxChangeFiles = 256
	maxChangeBytes = 1 << 20
)

// A merge up to these limits is one change, so that no position has a part of it.
const (
	maxAtomicFiles = 4096
	maxAtomicBytes = 16 << 20
)

// fileBatch becomes one change. A file with mode 0 is deleted.
type fileBatch struct {
	files     []gitrepo.File
	byteCount uint64
	// depthSum is at least the number of directories above the files.
	depthSum int
}

func (b *fileBatch) addFile(file gitrepo.File) {
	if file.OldPath != "" {
		b.addFile(gitrepo.File{Path: file.OldPath})
		file.OldPath = ""
	}
	b.files, b.byteCount, b.depthSum = append(b.files, file), b.byteCount+file.Size, b.depthSum+strings.Count(file.Path, "/")
}

// hasRoom reports whether the batch with file would stay within the limits.
func (b *fileBatch) hasRoom(file gitrepo.File, limits batchLimits) bool {
	return len(b.files) < limits.fileCount && b.byteCount+file.Size <= limits.byteCount &&
		b.depthSum+strings.Count(file.Path+file.OldPath, "/") <= change.MaxDirectories
}

type batchLimits struct {
	fileCount int
	byteCount uint64
}

// buildAtomicBatch returns files as one batch, if they fit.
func buildAtomicBatch(files []gitrepo.File) (batch fileBatch, fits bool) {
	pathBytes := 0
	for _, file := range files {
		pathBytes += len(file.Path)
		if pathBytes > change.MaxTotalPathBytes || !batch.hasRoom(file, batchLimits{maxAtomicFiles, maxAtomicBytes}) {
			return batch, false
		}
		batch.addFile(file)
	}
	return batch, true
}

// yieldFiles yields those of files that match.
func yieldFiles(files []gitrepo.File, matches func(gitrepo.File) bool) iter.Seq2[gitrepo.File, error] {
	return func(yield func(gitrepo.File, error) bool) {
		for _, file := range files {
			if matches(file) && !yield(file, nil) {
				return
			}
		}
	}
}

func isDeletion(file gitrepo.File) bool { return file.Mode == 0 }
func isPut(file gitrepo.File) bool      { return file.Mode != 0 }

type batchProcessor func(ctx context.Context, jobIndex int, reader gitrepo.ContentReader, batch fileBatch) error

// runJobs distributes batches of files to options.JobCount jobs, which read their contents from source.
func (r *importRun) runJobs(
	ctx context.Context, source gitrepo.Source, files iter.Seq2[gitrepo.File, error], process batchProcessor,
) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan fileBatch)
	// Memory is bounded by one file of the largest size, however many jobs meet large files.
	byteBudget := semaphore.NewWeighted(change.MaxFileBytes)
	for jobIndex := range r.options.JobCount {
		group.Go(func() error {
			reader, err := source.OpenContentReader(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			for batch := range batches {
				weight := int64(min(batch.byteCount, change.MaxFileBytes))
				if err := byteBudget.Acquire(ctx, weight); err != nil {
					return err
				}
				if err := process(ctx, jobIndex, reader, batch); err != nil {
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
func sendBatches(ctx context.Context, files iter.Seq2[gitrepo.File, error], batches chan<- fileBatch) error {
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
		if err == nil && !batch.hasRoom(file, batchLimits{maxChangeFiles, maxChangeBytes}) {
			err = sendBatch()
		}
		if err != nil {
			return err
		}
		batch.addFile(file)
	}
	return sendBatch()
}

// readBatch returns the content of each file of batch, which is nil for a deletion.
func readBatch(reader gitrepo.ContentReader, batch fileBatch) ([][]byte, error) {
	contents := make([][]byte, len(batch.files))
	var puts []gitrepo.File
	var fileIndexes []int
	for index, file := range batch.files {
		if isPut(file) {
			puts, fileIndexes = append(puts, file), append(fileIndexes, index)
		}
	}
	return contents, reader.ReadContents(puts, func(index int, content []byte) { contents[fileIndexes[index]] = content })
}
