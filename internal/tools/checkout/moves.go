package checkout

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// moveTargets maps the names and the content hashes of local files to their paths.
type moveTargets struct {
	byName map[string]string
	byHash map[client.Hash]string
}

// visitFiles passes a file that is absent or unreadable to visit without content.
func (c *Checkout) visitFiles(paths []string, visit func(*localfs.Cursor, string, *localFile)) error {
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	for _, filePath := range paths {
		local, err := inspectPath(cursor, filePath, &record{})
		if err := ignoreUnreadable(err); err != nil {
			return fmt.Errorf("read %q: %w", filePath, err)
		}
		visit(cursor, filePath, &local)
	}
	return nil
}

func (c *Checkout) indexMoveTargets(paths []string) (moveTargets, error) {
	targets := moveTargets{map[string]string{}, map[client.Hash]string{}}
	return targets, c.visitFiles(paths, func(_ *localfs.Cursor, targetPath string, local *localFile) {
		targets.byName[path.Base(targetPath)], targets.byHash[local.sha256] = targetPath, targetPath
	})
}

func (t moveTargets) findTarget(deleted *client.Entry) string {
	return cmp.Or(t.byHash[deleted.SHA256], t.byName[path.Base(deleted.Path)])
}

// missingFiles indexes the tracked files that are not empty and have left their paths.
type missingFiles struct {
	moveTargets
	byInode map[uint64]missingFile
}

type missingFile struct {
	path string
	signature
}

// findRenameSource returns the path of the missing file that is now at filePath, or "".
// A file that has reused its inode was born after the recorded change time.
func (m missingFiles) findRenameSource(cursor *localfs.Cursor, filePath string) string {
	directory, name, err := cursor.OpenParent(filePath)
	if err != nil || len(m.byInode) == 0 {
		return ""
	}
	identity := getFileIdentity(directory, name)
	if source := m.byInode[identity.inode]; identity != (fileIdentity{}) && identity.birthNanoseconds <= source.changedNanoseconds {
		return source.path
	}
	return ""
}

func (c *Checkout) indexMissingFiles() (missingFiles, error) {
	missing := missingFiles{moveTargets{map[string]string{}, map[client.Hash]string{}}, map[uint64]missingFile{}}
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	isMissing := func(filePath string) bool {
		directory, name, err := cursor.OpenParent(filePath) // a file behind a symlink is missing too
		return localfs.IsAbsent(err) || err == nil && lacksFileIn(directory, name)
	}
	return missing, c.viewState(func(state *transaction) error {
		return state.records.ForEach(func(key, encoded []byte) error {
			base, err := decodeRecord(encoded)
			if filePath := string(key); base.hasContent() && base.sha256 != sha256.Sum256(nil) && isMissing(filePath) {
				missing.byName[path.Base(filePath)], missing.byHash[base.sha256] = filePath, filePath
				missing.byInode[base.signature.inode] = missingFile{filePath, base.signature}
			}
			return err
		})
	})
}

// listDeletedContents returns the path, the mode and the hash of each deleted file that was not empty.
func (c *Checkout) listDeletedContents(changes *LocalChanges) (deleted []client.Entry, err error) {
	err = c.viewState(func(state *transaction) error {
		for _, edit := range changes.Files {
			base, err := state.getRecord(edit.Path)
			if err != nil {
				return err
			} else if edit.Kind == Deleted && base.sha256 != sha256.Sum256(nil) {
				deleted = append(deleted, client.Entry{Path: edit.Path, Mode: base.mode, SHA256: base.sha256})
			}
		}
		return nil
	})
	return deleted, err
}

// findRenames returns the deletions whose inodes are at candidatePaths, and those paths.
func (w *withheldSet) findRenames(deletions []client.Entry, candidatePaths []string) (sources, targets []string, _ error) {
	if len(deletions) == 0 || len(candidatePaths) == 0 {
		return nil, nil, nil
	}
	missing, err := w.loadMissingFiles()
	if err != nil {
		return nil, nil, err
	}
	cursor, targetsBySource := localfs.NewCursor(w.checkout.root), map[string]string{}
	defer cursor.Close()
	for _, candidatePath := range candidatePaths {
		targetsBySource[missing.findRenameSource(cursor, candidatePath)] = candidatePath
	}
	for _, deleted := range deletions {
		if target := targetsBySource[deleted.Path]; target != "" {
			sources, targets = append(sources, deleted.Path), append(targets, target)
		}
	}
	return sources, targets, nil
}

// checkMovesAreComplete refuses to delete a file that may have moved to one that the save omits. That is a newly ignored or
// new withheld file with its name or content or, unless the save adds a file with either, any new withheld file.
// Otherwise it is a newly ignored file with its inode.
func (c *Checkout) checkMovesAreComplete(options SaveOptions, changes *LocalChanges) error {
	deletions, err := c.listDeletedContents(changes)
	if err != nil || len(deletions) == 0 {
		return err
	}
	isIrrelevant := func(path string) bool {
		return len(options.Paths) > 0 && !isSelected(path, options.Paths) || isSelected(path, options.IncludedPaths) ||
			changes.hasEditAtOrBelow(path)
	}
	withheldPaths, err := changes.withheld.listNewFiles()
	withheldPaths = slices.DeleteFunc(withheldPaths, isIrrelevant)
	if err != nil || len(withheldPaths)+len(changes.newlyIgnoredFiles) == 0 {
		return err
	}
	addedPaths := changes.listAddedPaths()
	added, addedErr := c.indexMoveTargets(addedPaths)
	omitted, omittedErr := c.indexMoveTargets(slices.Concat(withheldPaths, changes.newlyIgnoredFiles))
	if err := errors.Join(addedErr, omittedErr); err != nil {
		return err
	}
	var sources, targets, unexplainedPaths []string
	for _, deleted := range deletions {
		if target := omitted.findTarget(&deleted); target != "" {
			sources, targets = append(sources, deleted.Path), append(targets, target)
		} else if added.findTarget(&deleted) == "" {
			unexplainedPaths = append(unexplainedPaths, deleted.Path)
		}
	}
	if len(sources) == 0 {
		sources, targets = unexplainedPaths, withheldPaths
	}
	if len(sources) == 0 || len(targets) == 0 {
		deletions = slices.DeleteFunc(deletions, func(deleted client.Entry) bool { return added.byHash[deleted.SHA256] != "" })
		if sources, targets, err = changes.withheld.findRenames(deletions, changes.newlyIgnoredFiles); len(sources) == 0 {
			return err
		}
	}
	refusal := fmt.Errorf("%s may have moved to %s, which is omitted since the ignore rules changed; %s",
		gitformat.QuotePath(sources[0]), gitformat.QuotePath(targets[0]), formatInclusionAdvice(targets, options))
	if slices.Contains(changes.Skipped, Omission{targets[0], reasonPossibleCopy}) {
		return changes.withheld.appendAbsentPaths(refusal)
	}
	return refusal
}
