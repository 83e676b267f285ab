package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

const pinDirectory = "pins/"

// pinKeyPattern matches the results of formatPinKey, but no unfinished upload, and no key of another tool.
var pinKeyPattern = lazyregexp.New(fmt.Sprintf(`^%s\d{%d}-[^./]+$`, pinDirectory, numberDigits))

// Pin keeps the objects of a checkpoint for a restore that still reads them.
type Pin struct {
	Key string
	// IsCorrupt means that only the Number of the checkpoint is known.
	IsCorrupt bool
	checkpoint.Checkpoint
}

// CreatePin keeps pinned until DeletePins with the same owner. It fails if a deletion may already have been planned.
// The marker is read after the pin is written, and a deletion lists the pins after its marker is written, so one sees the other.
func (s Store) CreatePin(ctx context.Context, owner string, pinned checkpoint.Checkpoint) error {
	if err := s.readOrCreateRecord(ctx, formatPinKey(owner, pinned), &pinned); err != nil {
		return err
	}
	marker, err := s.ReadNewestMarker(ctx)
	if err == nil && marker.Number == 0 {
		err = errNoCheckpoint
	} else if err == nil && pinned.Number < marker.RestorePoints.Horizon && !slices.Contains(marker.ListProtected(), pinned) {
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
		if err != nil {
			return nil, err
		} else if !pinKeyPattern().MatchString(object.Key) {
			continue
		}
		pin := Pin{Key: object.Key}
		switch err := s.readRecord(ctx, pin.Key, &pin.Checkpoint); {
		case errors.Is(err, fs.ErrNotExist): // it was deleted after the listing
			continue
		case IsLoss(err):
			pin.Number, _ = parseKeyNumber(pin.Key)
			pin.IsCorrupt = true
		case err != nil:
			return nil, err
		}
		pins = append(pins, pin)
	}
	return pins, nil
}

// DeletePins removes those of owner, except that of kept.
func (s Store) DeletePins(ctx context.Context, owner string, kept checkpoint.Checkpoint) error {
	pins, err := s.ListPins(ctx)
	for _, pin := range pins {
		if err == nil && pin.Key == formatPinKey(owner, pin.Checkpoint) && pin.Number != kept.Number {
			err = s.Bucket.Delete(ctx, pin.Key)
		}
	}
	return err
}
