package checkout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// findEditedMoves returns the deletions whose files have changed both name and content, and their targets among omittedPaths.
// A target has the inode of the deleted file, or is similar to it and has a line that the save would remove from the store.
func (w *withheldSet) findEditedMoves(
	ctx context.Context, store *client.Client, deletions []client.Entry, omittedPaths, addedPaths []string,
) (sources, targets []string, _ error) {
	if len(deletions) == 0 || len(omittedPaths) == 0 {
		return nil, nil, nil
	}
	missing, err := w.loadMissingFiles()
	if err != nil {
		return nil, nil, err
	}
	index, targetsBySource := sampleIndex{}, map[string]string{}
	err = w.checkout.visitFiles(omittedPaths, func(cursor *localfs.Cursor, path string, local *localFile) {
		index.addFile(&withheldFile{suffix: path, sample: sampleLines(local.content)})
		targetsBySource[missing.findRenameSource(cursor, path)] = path
	})
	var addedHashes []uint64
	err = errors.Join(err, w.checkout.visitFiles(addedPaths, func(_ *localfs.Cursor, _ string, local *localFile) {
		addedHashes = slices.AppendSeq(addedHashes, hashLines(local.content))
	}))
	samples, storeErr := sampleStoredFiles(ctx, store, deletions)
	if err := errors.Join(err, storeErr); err != nil {
		return nil, nil, err
	}
	addedLines := newLineSet(addedHashes)
	for deletionIndex, deleted := range deletions {
		sample := samples[deletionIndex]
		for _, file := range index.findSimilarFiles(sample) {
			tracked, err := w.loadTrackedLines()
			if err != nil {
				return nil, nil, err
			}
			isMoved := func(hash uint64) bool { return slices.Contains(file.sample, hash) && !addedLines.containsLine(hash) }
			if targetsBySource[deleted.Path] == "" && slices.ContainsFunc(tracked.dropTrackedLines(slices.Clone(sample)), isMoved) {
				targetsBySource[deleted.Path] = file.suffix
			}
		}
		if target := targetsBySource[deleted.Path]; target != "" {
			sources, targets = append(sources, deleted.Path), append(targets, target)
		}
	}
	return sources, targets, nil
}

// sampleStoredFiles returns an empty sample for an entry whose version does not decode.
func sampleStoredFiles(ctx context.Context, store *client.Client, entries []client.Entry) ([]lineSample, error) {
	samples := make([]lineSample, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index, entry := range entries {
		group.Go(func() error {
			file, err := store.NewSnapshot(entry.Version).ReadFile(ctx, entry.Path)
			if err != nil && !errors.Is(err, client.ErrUndecodableContent) {
				return fmt.Errorf("read version %d of %q: %w", entry.Version, entry.Path, err)
			}
			samples[index] = sampleLines(file.Content)
			return nil
		})
	}
	return samples, group.Wait()
}
