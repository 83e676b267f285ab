package checkout

import "github.com/civet-labs/cutlog/internal/tools/localfs"

// hasUnsavedFile reports whether a file below directory is tracked, has a conflict, or was an edit before the sync.
func (r *syncRun) hasUnsavedFile(directory string) (isFound bool, err error) {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	err = r.viewState(func(state *transaction) (err error) {
		isFound, err = r.searchUnsavedFile(state, cursor, directory, true)
		return err
	})
	return isFound, err
}

func (r *syncRun) searchUnsavedFile(state *transaction, cursor *localfs.Cursor, path string, isDirectory bool) (bool, error) {
	isKnown := state.hasPathAtOrBelow(recordsBucket, path) || state.hasPathAtOrBelow(conflictsBucket, path)
	if isExcluded, err := r.formerRules.isIgnoredOrWithheld(path, isDirectory); err != nil || isExcluded && !isKnown {
		return false, err
	}
	if !isDirectory {
		return true, nil
	}
	entries, err := listEntries(cursor, path)
	if err != nil || !isKnown && hasRepository(entries) {
		return false, err
	}
	for _, entry := range entries {
		if isRepositoryName(entry.Name()) {
			continue
		}
		if isFound, err := r.searchUnsavedFile(state, cursor, path+"/"+entry.Name(), entry.IsDir()); err != nil || isFound {
			return isFound, err
		}
	}
	return false, nil
}
