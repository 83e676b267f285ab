package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// An unsaved new file that an arriving rule ignores may be build output or half of an edit. So it is left out, but not silently.
const (
	adviceNewlyIgnored = "save it with `cutlog save --include`, or add it to " + excludeFile
	reasonNewlyIgnored = "it was an unsaved edit until a sync or a restore brought a rule that ignores it; " + adviceNewlyIgnored
)

// describeNewlyIgnoredFiles names the topmost ignored path of each of paths, which are sorted.
func describeNewlyIgnoredFiles(paths []string, rules *localRules) (omissions []Omission) {
	for _, path := range paths {
		for parent := getParentPath(path); parent != ""; parent = getParentPath(parent) {
			if isIgnored, _ := rules.isIgnored(parent, true); isIgnored { // the search has loaded these rules without an error
				path = parent
			}
		}
		omissions = append(omissions, Omission{path, reasonNewlyIgnored})
	}
	return slices.Compact(omissions)
}

// refreshNewlyIgnoredFiles returns the files of newlyIgnoredBucket that still exist, are untracked
// and ignored, and are not in excludeFile. It forgets the others.
func (c *Checkout) refreshNewlyIgnoredFiles() (remaining []string, err error) {
	listed, err := c.loadBucket(newlyIgnoredBucket)
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	_, rules, rulesErr := c.loadLocalRules()
	excludes, excludesErr := c.readExcludeFile()
	if err := errors.Join(rulesErr, excludesErr); err != nil {
		return nil, err
	}
	excludeRules := newLocalRules(func(string) ([]byte, error) { return nil, nil }, excludes, nil)
	err = c.updateState(func(state *transaction) error {
		for _, path := range slices.Sorted(maps.Keys(listed)) {
			isIgnored, err := rules.isIgnored(path, false)
			isExcluded, _ := excludeRules.isIgnored(path, false) // it reads no file
			isKnown := state.hasPathAtOrBelow(recordsBucket, path) || state.hasPathAtOrBelow(conflictsBucket, path)
			if isIgnored && !isExcluded && !isKnown && c.hasPath(path) {
				remaining = append(remaining, path)
			} else {
				err = errors.Join(err, state.Bucket(newlyIgnoredBucket).Delete([]byte(path)))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return remaining, err
}

// checkMovesAreComplete refuses to delete a file whose name or content is that of a newly ignored file.
func (c *Checkout) checkMovesAreComplete(changes *LocalChanges) error {
	if len(changes.newlyIgnoredFiles) == 0 {
		return nil
	}
	deletedByName, deletedByHash := map[string]string{}, map[client.Hash]string{}
	err := c.viewState(func(state *transaction) error {
		for _, edit := range changes.Files {
			base, err := state.getRecord(edit.Path)
			if err != nil {
				return err
			} else if edit.Kind == Deleted {
				deletedByName[path.Base(edit.Path)], deletedByHash[base.sha256] = edit.Path, edit.Path
			}
		}
		return nil
	})
	if err != nil || len(deletedByName) == 0 {
		return err
	}
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	for _, ignoredPath := range changes.newlyIgnoredFiles {
		local, err := inspectPath(cursor, ignoredPath, &record{})
		if err != nil {
			return fmt.Errorf("read %q: %w", ignoredPath, err)
		}
		if deletedPath := cmp.Or(deletedByHash[local.sha256], deletedByName[path.Base(ignoredPath)]); deletedPath != "" {
			return fmt.Errorf("%s may have moved to %s, which a new rule ignores; %s",
				gitformat.QuotePath(deletedPath), gitformat.QuotePath(ignoredPath), adviceNewlyIgnored)
		}
	}
	return nil
}
