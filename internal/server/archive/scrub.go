package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// IsLoss reports whether err means that an object is missing, short or corrupt, and not that the archive is unreachable.
func IsLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrChecksum)
}

// FindCorruptFiles reads files, and returns those that are lost.
func (s Store) FindCorruptFiles(ctx context.Context, files []checkpoint.File) (corrupt []checkpoint.File, _ error) {
	for _, file := range files {
		if err := s.CopyFile(ctx, file, io.Discard); IsLoss(err) {
			corrupt = append(corrupt, file)
		} else if err != nil {
			return nil, err
		}
	}
	return corrupt, nil
}

var errUnread = errors.New("the file has not been read")

// Inventory compares checkpoints with one listing of the archive. It is not safe for concurrent use.
type Inventory struct {
	store Store
	sizes map[objectID]int64
	// suspects are read too. Each has errUnread until then, and afterwards the result.
	suspects map[checkpoint.File]error
	corrupt  []checkpoint.File
}

// TakeInventory lists all packs. The result is valid for the checkpoints that were committed by then.
func (s Store) TakeInventory(ctx context.Context, suspects []checkpoint.File) (*Inventory, error) {
	inventory := &Inventory{store: s, sizes: map[objectID]int64{}, suspects: map[checkpoint.File]error{}}
	for _, file := range suspects {
		inventory.suspects[file] = errUnread
	}
	for object, err := range s.Bucket.List(ctx, packDirectory) {
		if err != nil {
			return nil, err
		}
		inventory.sizes[parseObjectKey(object.Key)] = object.Size
	}
	return inventory, nil
}

// Loss describes the lost files of some checkpoints. The zero value is none.
type Loss struct {
	// Description names one object.
	Description string
	// FirstAttempt is the lowest of a file that is known to be lost.
	FirstAttempt uint64
	// History has the lost files of that kind.
	History []checkpoint.File
}

// FindLoss checks every file that targets name. It passes the others to visitIntact, unless that is nil, perhaps several times.
func (i *Inventory) FindLoss(ctx context.Context, visitIntact func(checkpoint.File), targets ...checkpoint.Checkpoint) (Loss, error) {
	var first error
	var history []checkpoint.File
	isLost, firstAttempt := map[checkpoint.File]bool{}, ^uint64(0)
	err := i.store.VisitFiles(ctx, func(entry checkpoint.Entry) error {
		err := i.checkFile(ctx, entry.File)
		if IsLoss(err) {
			first, isLost[entry.File], firstAttempt = cmp.Or(first, err), true, min(firstAttempt, entry.File.Attempt)
			if entry.Kind == checkpoint.History {
				history = append(history, entry.File)
			}
			return nil
		}
		if err == nil && visitIntact != nil && entry.File.Size > 0 {
			visitIntact(entry.File)
		}
		return err
	}, targets...)
	if IsLoss(err) {
		first, err = cmp.Or(first, err), nil
	}
	if err != nil || first == nil {
		return Loss{}, err
	}
	loss := Loss{first.Error(), firstAttempt, history}
	if len(isLost) > 1 {
		loss.Description += fmt.Sprintf(", and at least %d files are affected", len(isLost))
	}
	return loss, nil
}

func (i *Inventory) checkFile(ctx context.Context, file checkpoint.File) error {
	if err := i.checkSizes(file); err != nil {
		return err
	}
	if errors.Is(i.suspects[file], errUnread) {
		if i.suspects[file] = i.store.CopyFile(ctx, file, io.Discard); IsLoss(i.suspects[file]) {
			i.corrupt = append(i.corrupt, file)
		}
	}
	return i.suspects[file]
}

func (i *Inventory) checkSizes(file checkpoint.File) error {
	for index, end := range listObjects(file) {
		if size, exists := i.sizes[objectID{file.Pack, index}]; !exists {
			return fmt.Errorf("%s: %w", getObjectKey(file.Pack, index), fs.ErrNotExist)
		} else if uint64(size) < end {
			return fmt.Errorf("%s has %d bytes, expected at least %d: %w", getObjectKey(file.Pack, index), size, end, io.ErrUnexpectedEOF)
		}
	}
	return nil
}

// ListCorruptFiles returns the suspects that FindLoss has met and confirmed.
func (i *Inventory) ListCorruptFiles() []checkpoint.File { return i.corrupt }
