package checkout

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
)

// ListExcludedPaths returns the untracked files and directories below directory that its checkout ignores
// or withholds, relative to directory. Outside a checkout there are none.
func ListExcludedPaths(directory string) (excludedPaths []string, err error) {
	location, err := Locate(directory)
	if errors.Is(err, ErrNoCheckout) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c, err := Open(location.Root)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if _, err := c.withholdExposedPaths(); err != nil { // after an interrupted sync
		return nil, err
	}
	_, rules, err := c.loadLocalRules()
	if err != nil {
		return nil, err
	}
	err = c.viewState(func(state *transaction) error {
		return filepath.WalkDir(location.directory, func(localPath string, entry fs.DirEntry, err error) error {
			if err != nil || localPath == location.directory {
				return err
			}
			if !isRepositoryName(entry.Name()) {
				path := trimDirectory(localPath, location.Root)
				isExcluded, err := rules.isIgnoredOrWithheld(path, entry.IsDir())
				if err != nil || !isExcluded || state.hasPathAtOrBelow(recordsBucket, path) {
					return err
				}
				excludedPaths = append(excludedPaths, trimDirectory(localPath, location.directory))
			}
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		})
	})
	return excludedPaths, err
}

func trimDirectory(path, directory string) string {
	return strings.TrimPrefix(path[len(directory):], "/")
}
