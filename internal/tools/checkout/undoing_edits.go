package checkout

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// preserveUndoingEdit copies local to preservedDirectory. It must be called if a sync back to the base of u would not yield local,
// above all if the target contains part of the local edit: that part is no edit relative to the new base.
func (r *syncRun) preserveUndoingEdit(u *update, local *localFile) error {
	if !u.isBeforeLatest || !local.hasContent() {
		return nil
	}
	if u.base.isAbsent() {
		isOmitted, err := r.formerRules.isOmitted(u.target.Path)
		err = errors.Join(err, r.viewState(func(state *transaction) error {
			// These buckets hold unsaved edits, whatever the rules of the current position say.
			key := []byte(u.target.Path)
			isOmitted = isOmitted && state.Bucket(newlyIgnoredBucket).Get(key) == nil && state.Bucket(conflictsBucket).Get(key) == nil
			return nil
		}))
		if err != nil || isOmitted {
			return err
		}
	}
	name := "/" + rand.Text()
	if err := localfs.CreateReplacement(r.root, stagingDirectory+name, local.mode, local.content, local.info); err != nil {
		return err
	}
	if local.isRegular() {
		localfs.CopyACL(r.root, u.target.Path, stagingDirectory+name)
	}
	reason := fmt.Sprintf("its unsaved edit overlaps the change to position %d, so a sync back may not keep it", r.target.Position)
	if err := r.preserveFile(u.target.Path, stagingDirectory+name, preservedDirectory+name, reason); err != nil {
		return err
	}
	return localfs.FlushPaths(r.root, []string{preservedDirectory + name})
}
