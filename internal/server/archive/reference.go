package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const (
	// choiceKey holds a restoreChoice, and pinOwnerKey the name of the restore's pins.
	choiceKey, pinOwnerKey = "restore/checkpoint", "restore/pin-owner"
	// completionKey follows the copy of a restore by reference.
	completionKey = "restore/complete"
	// backgroundWorkerCount workers copy in the leader.
	backgroundWorkerCount = 4
	// A pack counts as lost after lossConfirmationCount copies in a row have failed on it, because the source may have been remounted.
	lossConfirmationCount = 3
)

// ErrSourceLost means that a restore's copy has failed, and that its pin in the source cannot be read either.
var ErrSourceLost = errors.New("the source is lost or unreachable")

// restoreChoice is the checkpoint of a restore.
type restoreChoice struct {
	checkpoint.Checkpoint
	// sourceURL is empty if the checkpoint was copied before the choice. Otherwise it is pinned there.
	sourceURL, pinOwner string
}

// Code implements codec.Value.
func (r *restoreChoice) Code(c *codec.Coder) {
	r.Checkpoint.Code(c)
	c.String(&r.sourceURL)
	c.String(&r.pinOwner)
}

// referringBucket is an archive that also shows the packs which a restore by reference has yet to copy into it.
type referringBucket struct {
	bucket.Bucket
	open func(address string) (bucket.Bucket, error)
	// cached is nil until a choice is read, which an unmounted directory hides.
	cached atomic.Pointer[reference]
}

type reference struct {
	restoreChoice
	// source is nil once the archive has every object.
	source bucket.Bucket
}

// loadReference returns one without a source unless a copy is pending.
func (b *referringBucket) loadReference(ctx context.Context) (*reference, error) {
	own, loaded := Store{Bucket: b.Bucket}, b.cached.Load()
	if loaded == nil {
		loaded = new(reference)
		err := own.readRecord(ctx, choiceKey, &loaded.restoreChoice)
		if IsLoss(err) {
			return new(reference), nil
		} else if err == nil && loaded.sourceURL != "" {
			loaded.source, err = b.open(loaded.sourceURL)
		}
		if err != nil {
			return nil, err
		}
		b.cached.CompareAndSwap(nil, loaded)
	}
	if loaded.source == nil {
		return loaded, nil
	}
	sizes, err := own.listSizes(ctx, completionKey)
	if _, isComplete := sizes[completionKey]; isComplete {
		loaded = &reference{restoreChoice: loaded.restoreChoice}
		b.cached.Store(loaded)
	}
	return loaded, err
}

func (r *reference) mayHaveKey(key string) bool {
	attempt, _ := parseKeyNumber(key)
	return r.source != nil && strings.HasPrefix(key, packDirectory) && attempt <= r.Number
}

// ReadAt implements bucket.Bucket.
func (b *referringBucket) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	err := b.Bucket.ReadAt(ctx, key, buffer, offset)
	if !errors.Is(err, fs.ErrNotExist) || !strings.HasPrefix(key, packDirectory) {
		return err
	}
	if known := b.cached.Load(); known != nil && known.mayHaveKey(key) {
		// After a timeout, the next request would fail too, and its error would name the wrong archive.
		if sourceErr := known.source.ReadAt(ctx, key, buffer, offset); sourceErr == nil || ctx.Err() != nil && !IsLoss(sourceErr) {
			return sourceErr
		}
	}
	loaded, loadErr := b.loadReference(ctx)
	switch {
	case loadErr != nil:
		return loadErr
	case loaded.mayHaveKey(key):
		return loaded.source.ReadAt(ctx, key, buffer, offset)
	case loaded.sourceURL != "": // the copy may have ended since the first read
		return b.Bucket.ReadAt(ctx, key, buffer, offset)
	}
	return err
}

// List implements bucket.Bucket.
func (b *referringBucket) List(ctx context.Context, start string) iter.Seq2[bucket.Object, error] {
	if !strings.HasPrefix(start, packDirectory) {
		return b.Bucket.List(ctx, start)
	}
	return func(yield func(bucket.Object, error) bool) {
		loaded, err := b.loadReference(ctx)
		if err == nil && !loaded.mayHaveKey(start) {
			b.Bucket.List(ctx, start)(yield)
			return
		}
		var sizes, ownSizes map[string]int64
		if err == nil {
			sizes, err = Store{Bucket: loaded.source}.listSizes(ctx, start)
		}
		if err == nil {
			ownSizes, err = Store{Bucket: b.Bucket}.listSizes(ctx, start)
		}
		if err != nil {
			yield(bucket.Object{}, err)
			return
		}
		maps.DeleteFunc(sizes, func(key string, _ int64) bool { return !loaded.mayHaveKey(key) })
		maps.Copy(sizes, ownSizes)
		for _, key := range slices.Sorted(maps.Keys(sizes)) {
			if !yield(bucket.Object{Key: key, Size: sizes[key]}, nil) {
				return
			}
		}
	}
}

// OmitReferences returns the store of the objects that s itself has.
func (s Store) OmitReferences() Store {
	if referring, isReferring := s.Bucket.(*referringBucket); isReferring {
		s.Bucket = referring.Bucket
	}
	return s
}

// BackgroundCopy ends a restore by reference. Run must not be called concurrently.
type BackgroundCopy struct {
	// HistoryID must have claimed the target.
	HistoryID string
	// IsSourceLossAccepted lets Run succeed in place of ErrSourceLost.
	IsSourceLossAccepted bool
	// Source is the URL of the source, once Run has found a copy pending. It and the progress may be read during Run.
	Source atomic.Pointer[string]
	CopyProgress
	// Warning, after Run, is a failure that did not prevent the completion.
	Warning error

	// The last failureCount runs have each failed on missingCount packs. A run skips the copied ones, so those were the same.
	missingCount, failureCount int
}

// confirmLoss returns copyErr until the packs that the copy has missed are known to be lost, or are given up.
func (c *BackgroundCopy) confirmLoss(ctx context.Context, copier *copier, choice restoreChoice, copyErr error) error {
	// An unmounted source lacks the pin too.
	if err := copier.source.readRecord(ctx, formatPinKey(choice.pinOwner, choice.Checkpoint), new(checkpoint.Checkpoint)); err != nil {
		if c.failureCount, err = 0, fmt.Errorf("%w: %w; %w", ErrSourceLost, copyErr, err); c.IsSourceLossAccepted {
			c.Warning, err = err, nil
		}
		return err
	}
	if !errors.Is(copyErr, errPartialCopy) {
		return copyErr
	}
	if missingCount := copier.countMissingPacks(); missingCount != c.missingCount {
		c.missingCount, c.failureCount = missingCount, 0
	}
	if c.failureCount++; c.failureCount < lossConfirmationCount {
		return copyErr
	}
	c.Warning = copyErr
	return nil
}

// Run returns nil once target needs no other archive. Objects that the source has lost are left to the scrub.
func (c *BackgroundCopy) Run(ctx context.Context, target Store) error {
	referring, isReferring := target.Bucket.(*referringBucket)
	if !isReferring {
		return nil
	}
	checkTarget := func(ctx context.Context) error {
		err := target.CheckHistory(ctx, c.HistoryID)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", ErrEmptied, emptiedRemedy)
		}
		return err
	}
	// An unmounted archive lacks the choice too.
	loaded, err := referring.loadReference(ctx)
	if err = cmp.Or(err, checkTarget(ctx)); err != nil || loaded.sourceURL == "" {
		return err
	}
	opened, err := referring.open(loaded.sourceURL)
	if err != nil {
		return err
	}
	source, own := Store{Bucket: opened}, target.OmitReferences()
	if loaded.source != nil {
		c.Source.Store(&loaded.sourceURL)
		// After another leader has completed the copy, a purge may delete what this one would upload again.
		checkPending := func(ctx context.Context) error {
			if current, err := referring.loadReference(ctx); err != nil || current.source != nil {
				return cmp.Or(err, checkTarget(ctx))
			}
			return errors.New("another leader has completed the copy")
		}
		copier := newCopier(source, own, &c.CopyProgress)
		copier.workerCount, copier.checkPending = backgroundWorkerCount, checkPending
		if err = copier.copyCheckpoint(ctx, loaded.Checkpoint); err != nil {
			err = cmp.Or(c.confirmLoss(ctx, copier, loaded.restoreChoice, err), checkTarget(ctx))
		}
		if err == nil {
			err = own.readOrCreateRecord(ctx, completionKey, new(ownerID))
		}
		if err != nil {
			return err
		}
	}
	if err := source.DeletePins(ctx, loaded.pinOwner, checkpoint.Checkpoint{}); err != nil {
		c.Warning = errors.Join(c.Warning, fmt.Errorf("delete %s in the source: %w", formatPinKey(loaded.pinOwner, loaded.Checkpoint), err))
	}
	return nil
}
