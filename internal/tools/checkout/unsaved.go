package checkout

import (
	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// listUnsavedFiles returns the files at or below directory that are tracked, have a conflict, are included, or were edits before the sync.
func (r *syncRun) listUnsavedFiles(directory string) (paths []string, err error) {
	if !r.hasPath(directory) {
		return nil, nil
	}
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	err = r.viewState(func(state *transaction) error {
		addPath := func(path string) { paths = append(paths, path) }
		return r.visitUnsavedFiles(state, cursor, directory, localfs.IsDirectory(r.root, directory), addPath)
	})
	return paths, err
}

func (r *syncRun) visitUnsavedFiles(state *transaction, cursor *localfs.Cursor, path string, isDirectory bool, visit func(string)) error {
	isKnown := state.isTrackedAtOrBelow(path) || state.hasPathAtOrBelow(conflictsBucket, path)
	isIncluded := isIncludedByName(r.includedPaths, path, isDirectory) ||
		overlapsSelection(path, r.includedPaths) && state.hasPathAtOrBelow(newlyIgnoredBucket, path)
	if !isKnown && !isIncluded {
		if isOmitted, err := r.withheld.isIgnoredOrWithheld(r.withheld.rules.former, path, isDirectory); err != nil || isOmitted {
			return err
		}
	}
	if !isDirectory {
		visit(path)
		return nil
	} else if base, err := state.getRecord(path); err != nil || base.mode == client.ModeSubmodule {
		return err
	}
	entries, err := listEntries(cursor, path)
	if err != nil || !isKnown && isRepository(r.root, path) {
		return err
	}
	for _, entry := range entries {
		if err == nil && !isRepositoryName(entry.Name()) {
			err = r.visitUnsavedFiles(state, cursor, path+"/"+entry.Name(), entry.IsDir(), visit)
		}
	}
	return err
}
