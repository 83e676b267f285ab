package checkout

import (
	"crypto/rand"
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
		if isOmitted, err := r.formerRules.isOmitted(u.target.Path); err != nil || isOmitted {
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
