package checkout

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
)

// ListExcludedPaths returns the untracked files and directories below directory that its checkout ignores
// or withholds, relative to directory. Outside a checkout there are none. Like a save, it refuses a possible copy of a withheld file.
func ListExcludedPaths(directory string) (excludedPaths []string, err error) {
	location, err := Locate(directory)
	if errors.Is(err, ErrNoCheckout) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if mountlock.IsMounted(location.Root) {
		return nil, fmt.Errorf("%s is inside a mount; run `cutlog save` there, or copy the directory out of the mount first", directory)
	}
	c, err := OpenForReading(location.Root)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if _, err := c.withholdExposedPaths(); err != nil { // after an interrupted sync
		return nil, err
	}
	withheld, err := loadWithheldSet(c)
	if err != nil {
		return nil, err
	}
	var possibleCopies []Omission
	err = c.viewState(func(state *transaction) error {
		return filepath.WalkDir(location.directory, func(localPath string, entry fs.DirEntry, err error) error {
			if err != nil || localPath == location.directory {
				return err
			}
			if !isRepositoryName(entry.Name()) {
				path := trimDirectory(localPath, location.Root)
				if entry.IsDir() && state.isTrackedAtOrBelow(path) || state.isTracked(path) {
					return nil
				}
				if isExcluded, err := withheld.isIgnoredOrWithheld(withheld.rules.current, path, entry.IsDir()); err != nil {
					return err
				} else if !isExcluded {
					reason, err := withheld.findOmissionReason(path)
					if reason != "" {
						possibleCopies = append(possibleCopies, Omission{path, reason})
					}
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
	return excludedPaths, errors.Join(err, withheld.rules.checkPossibleCopies(possibleCopies, SaveOptions{}))
}

// ListTrackedFiles maps the paths below directory that its checkout tracks, relative to directory, to their entries.
// Those have the path in the store, and no size. Outside a checkout there are none.
func ListTrackedFiles(directory string) (map[string]client.Entry, error) {
	location, err := Locate(directory)
	if errors.Is(err, ErrNoCheckout) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c, err := OpenForReading(location.Root)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	entries := map[string]client.Entry{}
	return entries, c.viewState(func(state *transaction) error {
		return state.records.ForEach(func(key, _ []byte) error {
			base, err := state.getRecord(string(key))
			name, isBelow := strings.CutPrefix(filepath.Join(location.Root, string(key)), location.directory+"/")
			if isBelow && !base.isAbsent() {
				entries[name] = client.Entry{Path: string(key), Version: base.version, Mode: base.mode, SHA256: base.sha256}
			}
			return err
		})
	})
}

// ListPrefixes returns the prefixes of directory's checkout that are below directory, relative to it.
// There are none outside a checkout, and if the checkout has all of directory.
func ListPrefixes(directory string) (prefixes []string, _ error) {
	location, err := Locate(directory)
	if errors.Is(err, ErrNoCheckout) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c, err := OpenForReading(location.Root)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for _, prefix := range c.GetSettings().Prefixes {
		if name, isBelow := strings.CutPrefix(filepath.Join(location.Root, prefix), location.directory+"/"); isBelow {
			prefixes = append(prefixes, name)
		}
	}
	return prefixes, nil
}

func trimDirectory(path, directory string) string {
	return strings.TrimPrefix(path[len(directory):], "/")
}
