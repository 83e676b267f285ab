package checkout

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// removeAndCreateFile carries out an intent that is no exchange: a deletion, a creation, or a change to or from a submodule.
func (r *syncRun) removeAndCreateFile(cursor *localfs.Cursor, u *update) error {
	if u.replacement.replaced.hasContent() {
		if err := r.removeUneditedFile(u); err != nil || u.blockReason != "" {
			return err
		}
	}
	if u.replacement.staged.isAbsent() {
		if u.base.mode == client.ModeSubmodule {
			removeEmptyDirectory(r.root, u.target.Path) // files that the user put in a submodule's directory stay
		}
		return nil
	}
	directory, name, err := cursor.CreateParent(u.target.Path)
	if localfs.IsAbsent(err) {
		u.blockReason = err.Error()
		return nil
	} else if err != nil {
		return err
	}
	// Another worker may have created the other name since the path was planned.
	if isAlias, err := r.aliases.isAlias(r.root, u.target.Path); err != nil || isAlias {
		u.blockReason = reasonAlias
		return err
	}
	if u.target.Mode != client.ModeSubmodule {
		return r.createFile(directory, name, u)
	}
	if err := localfs.CreateFile(directory, name, client.ModeSubmodule, nil); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if !localfs.IsDirectory(r.root, u.target.Path) {
		u.blockReason = reasonConcurrentEdit
	}
	return nil
}

func (r *syncRun) createFile(directory *os.Root, name string, u *update) error {
	localfs.InheritPermissions(r.root, u.replacement.stagedPath, directory)
	err := r.moveStagedFile(directory, name, u)
	if errors.Is(err, fs.ErrExist) && removeEmptyTree(directory, name) {
		err = r.moveStagedFile(directory, name, u)
	}
	switch {
	case errors.Is(err, fs.ErrExist) && localfs.IsDirectory(r.root, u.target.Path):
		u.blockReason = reasonLocalFiles
	case errors.Is(err, fs.ErrExist):
		u.blockReason = reasonConcurrentEdit
	case localfs.IsAbsent(err):
		u.blockReason = reasonStagedFileMissing
	case err != nil:
		return err
	case r.GetPosition() == 0 && u.carried == nil:
		// Only the first sync takes signatures, because the next scan would otherwise read the whole tree.
		if info, err := directory.Lstat(name); err == nil {
			u.signature = computeSignature(info).discardUnlessRenamedFrom(u.stagedSignature)
		}
	}
	return nil
}

// moveStagedFile fails with fs.ErrExist if name exists.
func (r *syncRun) moveStagedFile(directory *os.Root, name string, u *update) error {
	err := errors.ErrUnsupported
	if !r.lacksAtomicExchange.Load() {
		err = localfs.RenameExclusive(r.root, u.replacement.stagedPath, directory, name)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = r.linkStagedFile(u.replacement.stagedPath, u.target.Path)
	}
	if err == nil {
		r.logInstallation(u.replacement.stagedPath)
	}
	return err
}

// linkStagedFile is for a file system without an exclusive rename.
func (r *syncRun) linkStagedFile(stagedPath, path string) error {
	err := r.createLink(stagedPath, path)
	switch {
	case err == nil:
		return r.root.Remove(stagedPath)
	case errors.Is(err, fs.ErrExist) || r.hasPath(path):
		return fs.ErrExist
	case r.GetPosition() == 0:
		// A rename could replace a file that was created just now, so only the sync into an empty directory uses it.
		return r.root.Rename(stagedPath, path)
	}
	return newLinkError(err)
}

func (r *syncRun) createLink(existingPath, newPath string) error {
	if r.injectedLinkError != nil {
		return r.injectedLinkError
	}
	return r.root.Link(existingPath, newPath)
}

func newLinkError(cause error) error {
	return fmt.Errorf("the file system has no exclusive rename, so a new file needs hard links: %w; "+
		"save your edits, and make a new checkout", cause)
}

// checkFileCreation fails if moveStagedFile cannot work. A sync that had deleted a file could then neither finish nor return.
func (r *syncRun) checkFileCreation() error {
	probePath := stagingDirectory + "/" + rand.Text()
	// On a full disk the probe cannot be created, and the deletions may free space.
	if isCreated := r.GetPosition() != 0 && r.root.WriteFile(probePath, nil, 0o600) == nil; !isCreated {
		return nil
	}
	linkErr := r.createLink(probePath, probePath+".link")
	if linkErr == nil {
		return nil
	}
	directory, err := r.root.OpenRoot(stagingDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if r.lacksAtomicExchange.Load() || errors.Is(localfs.RenameExclusive(r.root, probePath, directory, rand.Text()), errors.ErrUnsupported) {
		return newLinkError(linkErr)
	}
	return nil
}
