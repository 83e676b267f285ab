package checkout

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// checkMovesIntoRepositories refuses a deletion whose recorded inode is in a nested repository or a submodule,
// unless an added file has its content.
// A copy does not count: a clone often has the content of a deleted file, for example if it replaces vendored sources.
func (c *Checkout) checkMovesIntoRepositories(deletions []client.Entry, options SaveOptions, changes *LocalChanges) error {
	if len(changes.repositoryDirectories) == 0 {
		return nil
	}
	added, err := c.indexMoveTargets(changes.listAddedPaths())
	if err != nil {
		return err
	}
	isUnexplained := map[string]bool{}
	err = c.viewState(func(state *transaction) error {
		for _, deleted := range deletions {
			base, err := state.getRecord(deleted.Path)
			if err != nil {
				return err
			} else if base.hasContent() && base.signature.inode != 0 && added.byHash[deleted.SHA256] == "" {
				isUnexplained[deleted.Path] = true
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
		var moves []fileMove
		paths, _ := c.listUnignoredPaths(repository, changes.withheld)
		for _, target := range paths {
			source := missing.findRenameSource(cursor, target)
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
