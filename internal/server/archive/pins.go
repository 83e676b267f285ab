package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

const pinDirectory = "pins/"

// Pin keeps the objects of a checkpoint for a restore that still reads them.
type Pin struct {
	Key string
	checkpoint.Checkpoint
}

// CreatePin keeps pinned until DeletePins with the same owner. It fails if a deletion may already have been planned.
// The marker is read after the pin is written, and a deletion lists the pins after its marker is written, so one sees the other.
func (s Store) CreatePin(ctx context.Context, owner string, pinned checkpoint.Checkpoint) error {
	if err := s.readOrCreateRecord(ctx, formatPinKey(owner, pinned), &pinned); err != nil {
		return err
	}
	marker, err := s.ReadRestorePoints(ctx)
	if err == nil && pinned.Number < marker.RestorePoints.Horizon && !slices.Contains(marker.ListProtected(), pinned) {
		err = fmt.Errorf("the restore point at position %d has been dropped", pinned.Head.Position)
	}
	return err
}

func formatPinKey(owner string, pinned checkpoint.Checkpoint) string {
	return formatNumberedKey(pinDirectory, pinned.Number) + "-" + owner
}

// ListPins returns the pins of all owners.
func (s Store) ListPins(ctx context.Context) (pins []Pin, _ error) {
	for object, err := range s.Bucket.List(ctx, pinDirectory) {
		pin := Pin{Key: object.Key}
		if err == nil && strings.Contains(pin.Key, ".") { // an unfinished upload
			continue
		} else if err == nil {
			err = s.readRecord(ctx, pin.Key, &pin.Checkpoint)
		}
		if err == nil {
			pins = append(pins, pin)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return pins, nil
}

// DeletePins removes those of owner, except that of kept.
func (s Store) DeletePins(ctx context.Context, owner string, kept checkpoint.Checkpoint) error {
	pins, err := s.ListPins(ctx)
	for _, pin := range pins {
		if err == nil && pin.Key == formatPinKey(owner, pin.Checkpoint) && pin.Checkpoint != kept {
			err = s.Bucket.Delete(ctx, pin.Key)
		}
	}
	return err
}
