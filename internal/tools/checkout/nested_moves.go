package checkout

import (
	"fmt"
	"io/fs"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// checkMovesIntoRepositories refuses a deletion whose file is now in a nested repository or a submodule's directory, and in no added file.
// A copy does not count: a clone often has the content of a deleted file, for example if it replaces vendored sources.
func (c *Checkout) checkMovesIntoRepositories(deletions []client.Entry, options SaveOptions, changes *LocalChanges) error {
	if len(changes.repositoryDirectories) == 0 {
		return nil
	}
	added, err := c.indexMoveTargets(changes.listAddedPaths())
	if err != nil {
		return err
	}
	isUnexplained, sourcesWithoutInode := map[string]bool{}, map[client.Hash]string{}
	err = c.viewState(func(state *transaction) error {
		for _, deleted := range deletions {
			base, err := state.getRecord(deleted.Path)
			if err != nil {
				return err
			} else if !base.hasContent() || added.byHash[deleted.SHA256] != "" {
				continue
			}
			if isUnexplained[deleted.Path] = true; base.signature.inode == 0 {
				sourcesWithoutInode[deleted.SHA256] = deleted.Path
			}
		}
		return nil
	})
	if err != nil || len(isUnexplained) == 0 {
		return err
	}
	missing, err := changes.withheld.loadMissingFiles()
	if err != nil {
		return err
	}
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	for _, repository := range slices.Sorted(slices.Values(changes.repositoryDirectories)) {
		// A sync renames every file that it writes.
		isCheckout := c.hasPath(repository + "/" + localfs.StateDirectory)
		var moves []fileMove
		paths, _ := c.listUnignoredPaths(repository, changes.withheld)
		for _, target := range paths {
			source := missing.findRenameSource(cursor, target)
			if source == "" && len(sourcesWithoutInode) > 0 && !isCheckout && hasRenameTimestamps(cursor, target) {
				if local, err := inspectPath(cursor, target, &record{}); err == nil {
					source = sourcesWithoutInode[local.sha256]
				}
			}
			if isUnexplained[source] && !isAtOrBelow(target, source) {
				moves = append(moves, fileMove{source, target})
			}
		}
		if len(moves) > 0 {
			return fmt.Errorf("%s has moved to %s, but `save` adds no file in %s, which is a nested repository or a submodule; "+
				"move the file out of it, or remove a nested repository's .git, or in the checkout's root run %s",
				gitformat.QuotePath(moves[0].source), gitformat.QuotePath(moves[0].target), gitformat.QuotePath(repository),
				formatDeletionAdvice(moves, options))
		}
	}
	return nil
}

// hasRenameTimestamps reports whether the inode at path changed after its last write, as in a rename.
// A clone or a copy has equal ctime and mtime, or an mtime before its birth time.
func hasRenameTimestamps(cursor *localfs.Cursor, path string) bool {
	directory, name, err := cursor.OpenParent(path)
	var info fs.FileInfo
	if err == nil {
		info, err = directory.Lstat(name)
	}
	if err != nil {
		return false
	}
	current := computeSignature(info)
	return current.modifiedNanoseconds < current.changedNanoseconds && localfs.GetBirthTime(directory, name) <= current.modifiedNanoseconds
}
