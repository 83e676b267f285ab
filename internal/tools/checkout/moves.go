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

func (c *Checkout) indexMoveTargets(paths []string) (moveTargets, error) {
	targets, cursor := moveTargets{map[string]string{}, map[client.Hash]string{}}, localfs.NewCursor(c.root)
	defer cursor.Close()
	for _, targetPath := range paths {
		local, err := inspectPath(cursor, targetPath, &record{})
		if err := ignoreUnreadable(err); err != nil {
			return targets, fmt.Errorf("read %q: %w", targetPath, err)
		}
		targets.byName[path.Base(targetPath)], targets.byHash[local.sha256] = targetPath, targetPath
	}
	return targets, nil
}

func (t moveTargets) findTarget(deleted *client.Entry) string {
	return cmp.Or(t.byHash[deleted.SHA256], t.byName[path.Base(deleted.Path)])
}

// indexMissingFiles indexes the tracked files that are not empty and have left their paths.
func (c *Checkout) indexMissingFiles() (moveTargets, error) {
	missing, cursor := moveTargets{map[string]string{}, map[client.Hash]string{}}, localfs.NewCursor(c.root)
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
			}
			return err
		})
	})
}

// listDeletedContents returns the path and the hash of each deleted file that was not empty.
func (c *Checkout) listDeletedContents(changes *LocalChanges) (deleted []client.Entry, err error) {
	err = c.viewState(func(state *transaction) error {
		for _, edit := range changes.Files {
			base, err := state.getRecord(edit.Path)
			if err != nil {
				return err
			} else if edit.Kind == Deleted && base.sha256 != sha256.Sum256(nil) {
				deleted = append(deleted, client.Entry{Path: edit.Path, SHA256: base.sha256})
			}
		}
		return nil
	})
	return deleted, err
}

// checkMovesAreComplete refuses to delete a file that may have moved to one that the save omits. That is a newly ignored or
// new withheld file with its name or content or, unless the save adds a file with either, any new withheld file.
func (c *Checkout) checkMovesAreComplete(options SaveOptions, changes *LocalChanges) error {
	deletions, err := c.listDeletedContents(changes)
	if err != nil || len(deletions) == 0 {
		return err
	}
	withheldPaths, err := changes.withheld.listNewFiles()
	withheldPaths = slices.DeleteFunc(withheldPaths, func(path string) bool {
		return len(options.Paths) > 0 && !isSelected(path, options.Paths) || isSelected(path, options.IncludedPaths) ||
			changes.hasEditAtOrBelow(path)
	})
	if err != nil || len(withheldPaths)+len(changes.newlyIgnoredFiles) == 0 {
		return err
	}
	var addedPaths []string
	for _, edit := range changes.Files {
		if edit.Kind == Added {
			addedPaths = append(addedPaths, edit.Path)
		}
	}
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
		return nil
	}
	refusal := fmt.Errorf("%s may have moved to %s, which is omitted since the ignore rules changed; %s",
		gitformat.QuotePath(sources[0]), gitformat.QuotePath(targets[0]), formatInclusionAdvice(targets, options))
	if slices.Contains(changes.Skipped, Omission{targets[0], reasonPossibleCopy}) {
		return changes.withheld.appendAbsentPaths(refusal)
	}
	return refusal
}
