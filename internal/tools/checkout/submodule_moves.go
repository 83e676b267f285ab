package checkout

import (
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// maxClockTick is the longest time for which Linux gives new files the same birth time.
const maxClockTick = 10 * time.Millisecond

// readSubmoduleSignature returns the fileIdentity of a submodule's directory, in the form in which its record holds it.
// It is zero if the directory is absent or has no birth time.
func readSubmoduleSignature(directory *os.Root, name string) signature {
	identity := getFileIdentity(directory, name)
	return signature{inode: identity.inode, changedNanoseconds: identity.birthNanoseconds}
}

// identifySubmodule sets the signature of applied, whose target is a submodule. A directory that has left its path keeps its former one.
func (r *syncRun) identifySubmodule(state *transaction, applied *update) error {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	if parent, name, err := cursor.OpenParent(applied.target.Path); err == nil && r.isDirectory(applied.target.Path) {
		applied.signature = readSubmoduleSignature(parent, name)
		// A directory that reuses the inode must get a later birth time.
		if age := time.Since(time.Unix(0, int64(applied.signature.changedNanoseconds))); age >= 0 {
			time.Sleep(maxClockTick - age)
		}
		return nil
	}
	deleted, err := decodeRecord(state.Bucket(deletionsBucket).Get([]byte(applied.target.Path)))
	for _, former := range []record{deleted, applied.base} {
		if former.mode == client.ModeSubmodule {
			applied.signature = former.signature
		}
	}
	return err
}

// checkSubmoduleMoves refuses to delete a submodule whose directory, or else whose name, is at a path where the save adds nothing.
func (c *Checkout) checkSubmoduleMoves(deletions []client.Entry, changes *LocalChanges) error {
	deletions = slices.DeleteFunc(slices.Clone(deletions), func(deleted client.Entry) bool { return deleted.Mode != client.ModeSubmodule })
	if len(deletions) == 0 {
		return nil
	}
	targets := c.indexUnsavedDirectories(changes)
	return c.viewState(func(state *transaction) error {
		for _, deleted := range deletions {
			base, err := state.getRecord(deleted.Path)
			if err != nil {
				return err
			}
			target := targets[base.signature]
			hasSameName := func(directory string) bool { return path.Base(directory) == path.Base(deleted.Path) }
			if index := slices.IndexFunc(changes.possibleSubmodules, hasSameName); target == "" && index >= 0 {
				target = changes.possibleSubmodules[index]
			}
			if target != "" {
				return fmt.Errorf("the submodule %s may have moved to %s, where `save` cannot add it; "+
					"run `cutlog mv %s %s && cutlog sync` to move it, or `cutlog save %[3]s` to delete it",
					gitformat.QuotePath(deleted.Path), gitformat.QuotePath(target), quoteRootPath(deleted.Path), quoteRootPath(target))
			}
		}
		return nil
	})
}

// indexUnsavedDirectories maps the signature of each untracked directory that is not ignored, and holds no edit, to its path.
func (c *Checkout) indexUnsavedDirectories(changes *LocalChanges) map[signature]string {
	_, outsideDirectories := c.listFilesBeyondPrefixes(changes)
	cursor, paths := localfs.NewCursor(c.root), map[signature]string{}
	defer cursor.Close()
	for _, directoryPath := range slices.Concat(changes.untrackedDirectories, outsideDirectories) {
		if parent, name, err := cursor.OpenParent(directoryPath); err == nil && !changes.hasEditAtOrBelow(directoryPath) {
			paths[readSubmoduleSignature(parent, name)] = directoryPath
		}
	}
	delete(paths, signature{})
	return paths
}
