package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// copyWorkerCount workers hold one object each in memory.
const copyWorkerCount = 16

// errPartialCopy accompanies the loss of a pack, after all others were copied.
var errPartialCopy = errors.New("a file could not be copied")

// CopyProgress may be read during a copy. Other hosts, or an earlier run, may copy a part of the total.
type CopyProgress struct{ CopiedBytes, TotalBytes atomic.Uint64 }

// copier copies checkpoints between archives, and verifies their files. Each call copies only what the target lacks.
type copier struct {
	source, target Store
	*CopyProgress
	workerCount int
	// checkPending, unless nil, precedes each pack, and its error ends the copy.
	checkPending func(context.Context) error

	// sourceSizes has the objects that any pass has listed in source.
	sourceSizes map[string]int64
	isCopied    map[checkpoint.Pack]*bool
}

func newCopier(source, target Store, progress *CopyProgress) *copier {
	return &copier{
		source: source, target: target, CopyProgress: progress, workerCount: copyWorkerCount,
		sourceSizes: map[string]int64{}, isCopied: map[checkpoint.Pack]*bool{},
	}
}

func (c *copier) copyCheckpoint(ctx context.Context, copied checkpoint.Checkpoint) error {
	sizes, err := c.source.listSizes(ctx, packDirectory)
	if err != nil {
		return err
	}
	maps.Copy(c.sourceSizes, sizes)
	files := map[checkpoint.Pack][]checkpoint.File{}
	totalBytes := c.CopiedBytes.Load()
	if err := c.source.VisitFiles(ctx, func(entry checkpoint.Entry) error {
		file := entry.File
		if isCopied := c.isCopied[file.Pack]; (isCopied == nil || !*isCopied) && !slices.Contains(files[file.Pack], file) {
			files[file.Pack], totalBytes = append(files[file.Pack], file), totalBytes+file.Size
		}
		return nil
	}, copied); err != nil {
		return err
	}
	c.TotalBytes.Store(totalBytes)
	// The next checkpoint replaces some packs of this one, so those come first. The map's random order divides the others among hosts.
	var newPacks, oldPacks []checkpoint.Pack
	for pack := range files {
		if pack.Attempt == copied.Number {
			newPacks = append(newPacks, pack)
		} else {
			oldPacks = append(oldPacks, pack)
		}
	}
	var missingErr atomic.Pointer[error]
	missingErr.Store(new(error))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(c.workerCount)
	for _, pack := range append(newPacks, oldPacks...) {
		isCopied := new(bool)
		c.isCopied[pack] = isCopied
		workers.Go(func() error {
			if c.checkPending != nil {
				if err := c.checkPending(ctx); err != nil {
					return err
				}
			}
			err := c.copyPack(ctx, pack, files[pack])
			if *isCopied = err == nil; IsLoss(err) {
				missingErr.Store(new(fmt.Errorf("%w: %w", errPartialCopy, err)))
				return nil
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return *missingErr.Load()
}

func (c *copier) countMissingPacks() (missingCount int) {
	for _, isCopied := range c.isCopied {
		if !*isCopied {
			missingCount++
		}
	}
	return missingCount
}

// copyPack copies the objects that hold files, in order. It verifies each file before it uploads the object in which that ends,
// so a pack whose objects are all in the target has been verified.
func (c *copier) copyPack(ctx context.Context, pack checkpoint.Pack, files []checkpoint.File) error {
	type digestedFile struct {
		checkpoint.File
		digest *xxhash.Digest
	}
	filesByObject := map[uint64][]digestedFile{}
	for _, file := range files {
		digested := digestedFile{file, xxhash.New()}
		for index := range listObjects(file) {
			filesByObject[index] = append(filesByObject[index], digested)
		}
	}
	indexes := slices.Sorted(maps.Keys(filesByObject))
	isMissing := func(index uint64) bool {
		return c.target.Bucket.ReadAt(ctx, getObjectKey(pack, index), make([]byte, 1), 0) != nil
	}
	if !slices.ContainsFunc(indexes, isMissing) {
		return nil
	}
	for _, index := range indexes {
		key, start := getObjectKey(pack, index), index*objectBytes
		size, isListed := c.sourceSizes[key]
		if !isListed {
			return fmt.Errorf("%s: %w", key, fs.ErrNotExist)
		}
		data := make([]byte, min(size, objectBytes))
		if err := c.source.Bucket.ReadAt(ctx, key, data, 0); err != nil {
			return err
		}
		for _, file := range filesByObject[index] {
			end := file.Offset + file.Size - start
			part := data[:min(end, uint64(len(data)))]
			_, _ = file.digest.Write(part[min(max(file.Offset, start)-start, uint64(len(part))):]) // never fails
			if end <= objectBytes && file.digest.Sum64() != file.Checksum {
				return newChecksumError(file.File)
			}
		}
		err := c.target.createObject(ctx, key, data)
		if errors.Is(err, fs.ErrExist) { // an earlier copy has uploaded a corrupt part of a file, or the source is corrupt now
			for _, file := range filesByObject[index] {
				if err := c.source.CopyFile(ctx, file.File, io.Discard); err != nil {
					return err
				}
			}
			if err = c.target.Bucket.Delete(ctx, key); err == nil {
				err = c.target.createObject(ctx, key, data)
			}
		}
		if err != nil {
			if IsLoss(err) {
				return errors.New(err.Error()) // it is no loss of the source
			}
			return err
		}
		c.CopiedBytes.Add(uint64(len(data)))
	}
	return nil
}
