package checkout

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// isSelected reports whether path is at or below one of selection.
func isSelected(path string, selection []string) bool {
	return slices.ContainsFunc(selection, func(selected string) bool { return isAtOrBelow(path, selected) })
}

// overlapsSelection also accepts the directories on the way to a selected path.
func overlapsSelection(path string, selection []string) bool {
	return slices.ContainsFunc(selection, func(selected string) bool { return isAtOrBelow(path, selected) || isAtOrBelow(selected, path) })
}

// hasEditAtOrBelow searches twice, because names such as path+".go" sort between a directory and its files.
func (c *LocalChanges) hasEditAtOrBelow(path string) bool {
	return slices.ContainsFunc([]string{path, path + "/"}, func(key string) bool {
		index, _ := slices.BinarySearchFunc(c.Files, key, func(edit LocalChange, key string) int { return strings.Compare(edit.Path, key) })
		return index < len(c.Files) && isAtOrBelow(c.Files[index].Path, path)
	})
}

// checkSaveOptions refuses a path that can have no effect, because the change would lack a part that the user expects.
func (c *Checkout) checkSaveOptions(options SaveOptions, changes *LocalChanges) error {
	flagPaths := slices.Concat(options.ResolvedPaths, options.IncludedPaths)
	for _, path := range flagPaths {
		if len(options.Paths) > 0 && !overlapsSelection(path, options.Paths) {
			return fmt.Errorf("%q is not among the paths to save", path)
		}
	}
	for _, replaced := range changes.replacedFiles {
		if changes.hasEditAtOrBelow(replaced.Path) {
			options.Paths = append(slices.Clone(options.Paths), replaced.Path)
			return fmt.Errorf("the directory %s replaces a stored file, whose deletion is not among the paths to save; "+
				"in the checkout's root, run `cutlog save %s`", gitformat.QuotePath(replaced.Path), formatSaveArguments(options))
		}
	}
	if options.hasCheckedPaths {
		return nil
	}
	return c.checkPathsAreKnown(slices.Concat(options.Paths, flagPaths), changes)
}

// checkPathsAreKnown requires an edit or a tracked file at or below each of paths.
// A deletion that was saved since the last sync counts, so that the save can be repeated.
func (c *Checkout) checkPathsAreKnown(paths []string, changes *LocalChanges) error {
	return c.viewState(func(state *transaction) error {
		for _, path := range paths {
			isTracked := state.isTrackedAtOrBelow(path) || state.hasPathAtOrBelow(unalignedBucket, path) && !c.hasPath(path)
			if path != "" && !isTracked && !changes.hasEditAtOrBelow(path) {
				return c.newUnknownPathError(path, changes.Skipped)
			}
		}
		return nil
	})
}

func (c *Checkout) hasPath(path string) bool { return localfs.HasPath(c.root, path) }

func (c *Checkout) newUnknownPathError(path string, skipped []Omission) error {
	if !c.hasPath(path) {
		return fmt.Errorf("%s does not exist in the checkout", gitformat.QuotePath(path))
	}
	for _, omission := range skipped {
		if overlapsSelection(omission.Path, []string{path}) {
			return fmt.Errorf("%s is left out: %s", gitformat.QuotePath(omission.Path), omission.Reason)
		}
	}
	return fmt.Errorf("%s is ignored, is inside a submodule or behind a symlink, or has no regular file", gitformat.QuotePath(path))
}
