package checkout

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/tools/checkout/displaced"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// removalDirectory holds a file between its removal from the tree and the check
// of its content. Its name there derives from its path, so a resumed sync finds it.
const removalDirectory = localfs.StateDirectory + "/removing"

func getRemovalPath(path string) string {
	return fmt.Sprintf("%s/%x", removalDirectory, sha256.Sum256([]byte(path)))
}

// removeUneditedFile deletes the file of u if it is still what the sync read, and otherwise sets u.blockReason.
func (r *syncRun) removeUneditedFile(u *update) error {
	removalPath := getRemovalPath(u.target.Path)
	if err := r.root.Rename(u.target.Path, removalPath); localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	var err error
	if _, u.blockReason, err = r.inspectDisplacedFile(removalPath, u.replacement.replaced); err != nil || u.blockReason != "" {
		return errors.Join(err, r.restoreRemovedFile(u.target.Path))
	}
	return r.retireFile(u.target.Path, removalPath, u.replacement.replaced)
}

// restoreRemovedFile links instead of renaming, so that it never replaces a newer file at path.
func (r *syncRun) restoreRemovedFile(path string) error {
	removalPath := getRemovalPath(path)
	if r.root.Link(removalPath, path) == nil || r.isSameFile(removalPath, path) {
		return r.root.Remove(removalPath)
	}
	// A directory cannot be linked, and its rename replaces no file.
	if localfs.IsDirectory(r.root, removalPath) && r.root.Rename(removalPath, path) == nil {
		return nil
	}
	base, err := r.loadRecord(path)
	if err != nil {
		return err
	}
	// A file that equals its base holds no edit to preserve.
	if removed, err := inspectFile(r.root, removalPath, &record{}); err == nil && !removed.isAbsent() && removed.fileState == base.fileState {
		return r.retireFile(path, removalPath, base.fileState)
	}
	return r.displaced.PreserveFile(path, removalPath, rand.Text(), reasonWrittenTwice)
}

// recoverRemovedFiles undoes the removals that an interrupted sync had not checked.
func (r *syncRun) recoverRemovedFiles(updates []update) error {
	for index := range updates {
		path := updates[index].target.Path
		if _, err := r.root.Lstat(getRemovalPath(path)); localfs.IsAbsent(err) {
			continue
		}
		if err := r.restoreRemovedFile(path); err != nil {
			return err
		}
	}
	return nil
}

// inspectDisplacedFile returns the file that has just moved from the tree to currentPath, and
// the reason to move it back, which is "" if it has the state expected and no known writer.
func (r *syncRun) inspectDisplacedFile(currentPath string, expected fileState) (found localFile, blockReason string, err error) {
	hasWriter := false
	if info, err := r.root.Lstat(currentPath); err == nil && info.Mode().IsRegular() {
		hasWriter, _ = localfs.IsOpenForWriting(r.root, currentPath) // the sweep covers a file for which this fails
	}
	found, err = inspectFile(r.root, currentPath, &record{})
	if hasWriter {
		blockReason = reasonOpenForWriting
	} else if found.fileState != expected {
		blockReason = reasonConcurrentEdit
	}
	return found, blockReason, err
}

// retireFile disposes of the former file of path, which is at currentPath and had the state expected.
func (r *syncRun) retireFile(path, currentPath string, expected fileState) error {
	if !expected.isRegular() {
		return r.root.Remove(currentPath)
	}
	return r.displaced.RetireFile(path, currentPath, expected.sha256)
}

// SweepDisplacedFiles disposes of every displaced file whose grace period has ended.
func (c *Checkout) SweepDisplacedFiles() error {
	if c.database.IsPrivateCopy() {
		return nil
	}
	return c.displaced.SweepAll()
}

// ListPreservedFiles describes the local versions that are in the state directory until the user deletes them.
func (c *Checkout) ListPreservedFiles() ([]Omission, error) {
	return convertWarnings(c.displaced.ListPreservedFiles())
}

func convertWarnings(warnings []displaced.Warning, err error) (omissions []Omission, _ error) {
	for _, warning := range warnings {
		omissions = append(omissions, Omission(warning))
	}
	return omissions, err
}
