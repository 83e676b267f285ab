package checkpoints

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// archiveCheck compares a marker's checkpoints with a listing of the archive. It reads only their manifests and the suspects.
type archiveCheck struct {
	historyID  string
	marker     checkpoint.Marker
	suspects   []checkpoint.File
	candidates []checkpoint.Checkpoint
	// listsFiles asks for files.
	listsFiles bool

	damage checkpoint.Damage
	// base is the first intact candidate, if the marker's own checkpoint is damaged.
	base  *checkpoint.Checkpoint
	files []checkpoint.File
	// lostHistory has the lost history files of the marker's own checkpoint.
	lostHistory []checkpoint.File
	// lacksClaim means that the archive was emptied, unmounted or replaced.
	lacksClaim bool
}

func (c *archiveCheck) runCheck(ctx context.Context, store archive.Store) error {
	inventory, err := store.OmitReferences().TakeInventory(ctx, c.suspects)
	if err != nil {
		return err
	}
	var addFile func(checkpoint.File)
	if c.listsFiles {
		addFile = func(file checkpoint.File) { c.files = append(c.files, file) }
	}
	loss, err := inventory.FindLoss(ctx, addFile, c.marker.ListProtected()...)
	if err == nil && loss.Description != "" {
		if err = c.locateLoss(ctx, inventory, addFile); err == nil {
			err = store.CheckHistory(ctx, c.historyID) // no rebuild may start in an unmounted directory
			c.lacksClaim = archive.IsLoss(err) || errors.Is(err, archive.ErrForeign)
		}
	}
	slices.SortFunc(c.files, func(a, b checkpoint.File) int {
		return cmp.Or(cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Nonce, b.Nonce), cmp.Compare(a.Offset, b.Offset))
	})
	c.files, c.damage.CorruptFiles = slices.Compact(c.files), inventory.ListCorruptFiles()
	return err
}

// locateLoss visits each checkpoint by itself, so that a lost page of one hides no file of another from addFile.
func (c *archiveCheck) locateLoss(ctx context.Context, inventory *archive.Inventory, addFile func(checkpoint.File)) error {
	var last archive.Loss
	for _, protected := range c.marker.ListProtected() {
		var err error
		if last, err = inventory.FindLoss(ctx, addFile, protected); err != nil {
			return err
		} else if last.Description != "" {
			c.damage.Points = append(c.damage.Points, protected.Number)
		}
	}
	if c.damage.Description, c.lostHistory = last.Description, last.History; last.Description == "" {
		return nil
	}
	for _, candidate := range c.candidates {
		if candidate.Number >= last.FirstAttempt || slices.Contains(c.damage.Points, candidate.Number) {
			continue
		}
		if loss, err := inventory.FindLoss(ctx, nil, candidate); err != nil || loss.Description == "" {
			c.base = &candidate
			return err
		}
	}
	return nil
}
