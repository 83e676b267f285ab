package checkout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// exchangeStagedFile swaps the files at path and stagedPath. It never destroys a file at path.
func (r *syncRun) exchangeStagedFile(cursor *localfs.Cursor, path, stagedPath string) error {
	directory, name, err := cursor.OpenParent(path)
	if err != nil {
		return err
	}
	if !r.lacksAtomicExchange.Load() {
		if err := localfs.ExchangeFiles(r.root, stagedPath, directory, name); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		if err := r.root.Link(clockFile, stagedPath+".link"); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("the file system has neither an atomic exchange nor hard links, so a replacement could lose an edit: %w", err)
		}
		r.lacksAtomicExchange.Store(true)
	}
	return r.exchangeInSteps(path, stagedPath)
}

// exchangeInSteps is for file systems such as NFS. path is absent between the first two steps;
// if somebody creates it then, the link fails, and the staged file stays where it is.
func (r *syncRun) exchangeInSteps(path, stagedPath string) error {
	if err := r.root.Rename(path, getRemovalPath(path)); err != nil {
		return err
	}
	// A directory could not be renamed over stagedPath.
	if localfs.IsDirectory(r.root, getRemovalPath(path)) {
		return r.restoreRemovedFile(path)
	}
	err := r.root.Link(stagedPath, path)
	if err == nil {
		return r.root.Rename(getRemovalPath(path), stagedPath)
	}
	// A directory, or another user's file, cannot be linked. The caller preserves it.
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return errors.Join(r.restoreRemovedFile(path), err)
}

// recoverExchange completes or undoes an exchangeInSteps that a kill interrupted.
func (r *syncRun) recoverExchange(path, stagedPath string) error {
	if _, err := r.root.Lstat(getRemovalPath(path)); localfs.IsAbsent(err) {
		return nil
	}
	if r.isSameFile(stagedPath, path) {
		return r.root.Rename(getRemovalPath(path), stagedPath)
	}
	return r.restoreRemovedFile(path)
}

func (r *syncRun) isSameFile(leftPath, rightPath string) bool {
	left, leftErr := r.root.Lstat(leftPath)
	right, rightErr := r.root.Lstat(rightPath)
	return leftErr == nil && rightErr == nil && os.SameFile(left, right)
}
