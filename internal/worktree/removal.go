package worktree

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/localfs"
)

const (
	// removalDirectory holds a file between its removal from the tree and the check
	// of its content. Its name there derives from its path, so a resumed sync finds it.
	removalDirectory = localfs.StateDirectory + "/removing"
	// preservedDirectory holds the edits that cannot return to their path. Nothing empties it.
	preservedDirectory = localfs.StateDirectory + "/preserved"
)

func getRemovalPath(path string) string {
	return fmt.Sprintf("%s/%x", removalDirectory, sha256.Sum256([]byte(path)))
}

// removeUneditedFile deletes the file of u if it equals its base, and otherwise sets u.blockReason.
func (r *syncRun) removeUneditedFile(u *update) error {
	removalPath := getRemovalPath(u.target.Path)
	if err := r.root.Rename(u.target.Path, removalPath); localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	var err error
	if _, u.blockReason, err = r.inspectDisplacedFile(removalPath, u.base.fileState); err != nil || u.blockReason != "" {
		return errors.Join(err, r.restoreRemovedFile(u.target.Path))
	}
	return r.retireFile(u.target.Path, removalPath, u.base.fileState)
}

// restoreRemovedFile links instead of renaming, so that it never replaces a newer file at path.
func (r *syncRun) restoreRemovedFile(path string) error {
	removalPath := getRemovalPath(path)
	if r.root.Link(removalPath, path) == nil || r.isSameFile(removalPath, path) {
		return r.root.Remove(removalPath)
	}
	return r.preserveFile(path, removalPath, preservedDirectory+"/"+rand.Text(), reasonWrittenTwice)
}

// recoverRemovedFiles undoes the removals that an interrupted sync had not checked.
func (r *syncRun) recoverRemovedFiles(updates []update) error {
	for index := range updates {
		path := updates[index].target.Path
		if _, err := r.root.Lstat(getRemovalPath(path)); err != nil {
			continue
		}
		if err := r.restoreRemovedFile(path); err != nil {
			return err
		}
	}
	return nil
}

// preserveFile moves a local version of path from currentPath to preservedPath, and reports it.
func (r *syncRun) preserveFile(path, currentPath, preservedPath, reason string) error {
	if err := r.root.MkdirAll(preservedDirectory, 0o777); err != nil {
		return err
	}
	r.preservedMutex.Lock()
	defer r.preservedMutex.Unlock()
	r.result.Preserved = append(r.result.Preserved, Omission{path, reason + "; that version is in " + preservedPath})
	return r.root.Rename(currentPath, preservedPath)
}
