package checkout

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A save publishes every untracked file that is not ignored, and other agents change the ignore files.
// So a sync first commits the former content of each rule file that it changes. At its end, each
// untracked path that only the former rules ignore becomes withheld, until the user includes it.
const reasonWithheld = "it was ignored until a sync or a restore changed the rules; ignore it again, or use `cutlog save --include`"

// ignoreAll stands for the former rules of a directory that was not scanned: a submodule or a nested repository.
const ignoreAll = "*"

// addFormerRules keeps an existing entry, because an interrupted run may have changed the file since.
func (t *transaction) addFormerRules(path string, content []byte) error {
	if key, _ := t.Bucket(formerRulesBucket).Cursor().Seek([]byte(path)); string(key) == path {
		return nil
	}
	return t.Bucket(formerRulesBucket).Put([]byte(path), content)
}

// recordFormerRules must run before any of updates changes the directory.
func (c *Checkout) recordFormerRules(updates []*update) error {
	unscannedDirectories, err := c.listNestedRepositories(updates)
	ancestorFiles, loadErr := c.loadBucket(ancestorRulesBucket)
	contents, err := map[string][]byte{}, errors.Join(err, loadErr)
	for _, current := range updates {
		if changedPath := current.target.Path; current.base.mode == client.ModeSubmodule && current.target.Mode != client.ModeSubmodule {
			unscannedDirectories = append(unscannedDirectories, changedPath)
		} else if err == nil && slices.Contains(pathrules.FileNames, path.Base(changedPath)) {
			contents[changedPath], err = readLocalFile(c.root, changedPath, ancestorFiles[changedPath])
		}
	}
	for _, directory := range unscannedDirectories {
		contents[localfs.JoinPath(directory, gitignore.FileName)] = []byte(ignoreAll)
	}
	if err != nil || len(contents) == 0 {
		return err
	}
	return c.updateState(func(state *transaction) (err error) {
		for _, path := range slices.Sorted(maps.Keys(contents)) {
			err = errors.Join(err, state.addFormerRules(path, contents[path]))
		}
		return err
	})
}

// listNestedRepositories returns the nested repositories and checkouts that get their first tracked file from updates.
func (c *Checkout) listNestedRepositories(updates []*update) (directories []string, err error) {
	isVisited := map[string]bool{"": true}
	err = c.viewState(func(state *transaction) error {
		for _, current := range updates {
			for directory := localfs.GetParentPath(current.target.Path); !isVisited[directory]; directory = localfs.GetParentPath(directory) {
				isVisited[directory] = true
				hasChild := func(name string) bool { return c.hasPath(directory + "/" + name) }
				if !state.isTrackedAtOrBelow(directory) && slices.ContainsFunc(repositoryNames, hasChild) {
					directories = append(directories, directory)
				}
			}
		}
		return nil
	})
	return directories, err
}

// withholdExposedPaths withholds the paths that only the former rules ignore, records the files
// that only the current rules ignore, and forgets the former rules.
func (c *Checkout) withholdExposedPaths() (withheld []Omission, err error) {
	formerFiles, err := c.loadBucket(formerRulesBucket)
	if err != nil || len(formerFiles) == 0 {
		return nil, err
	}
	finder := exposureFinder{Checkout: c, cursor: localfs.NewCursor(c.root), isVisited: map[string]bool{}}
	defer finder.cursor.Close()
	newlyIgnored, err := c.loadBucket(newlyIgnoredBucket)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(newlyIgnored, func(_, value string) bool { return value == excludableConflict })
	finder.wasEdit = localfs.AddAncestors(maps.Keys(newlyIgnored))
	finder.withheld, err = loadWithheldSet(c)
	for changedPath := range formerFiles {
		if err == nil && path.Base(changedPath) == gitignore.FileName {
			err = finder.searchDirectory(localfs.GetParentPath(changedPath))
		}
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(finder.exposedPaths)
	entries := map[string]withheldEntry{}
	for _, path := range finder.exposedPaths {
		withheld = append(withheld, Omission{path, reasonWithheld})
		if entries[path], err = finder.describeExposedPath(path); err != nil {
			return nil, err
		}
	}
	slices.Sort(finder.newlyIgnoredFiles)
	err = c.updateState(func(state *transaction) (err error) {
		for _, path := range finder.newlyIgnoredFiles {
			err = errors.Join(err, state.Bucket(newlyIgnoredBucket).Put([]byte(path), []byte{}))
		}
		return errors.Join(err, state.putWithheldEntries(entries), state.clearBucket(formerRulesBucket))
	})
	return append(withheld, describeNewlyIgnoredFiles(finder.newlyIgnoredFiles, finder.withheld.rules.current)...), err
}

// exposureFinder finds the untracked paths that only the former or only the current rules ignore.
type exposureFinder struct {
	*Checkout
	cursor    *localfs.Cursor
	withheld  *withheldSet
	isVisited map[string]bool
	// wasEdit holds the files of newlyIgnoredBucket, and their directories.
	wasEdit                         map[string]bool
	exposedPaths, newlyIgnoredFiles []string
}

func (f *exposureFinder) describeExposedPath(path string) (withheldEntry, error) {
	entry, refreshErr := f.withheld.refreshEntry(path, withheldEntry{})
	isNameIgnored, err := f.withheld.rules.former.IsNameIgnored(path, entry.isDirectory)
	entry.matchesName = isNameIgnored || !entry.isDirectory
	return entry, errors.Join(refreshErr, err)
}

func (f *exposureFinder) searchDirectory(directory string) error {
	if f.isVisited[directory] {
		return nil
	}
	f.isVisited[directory] = true
	entries, err := listEntries(f.cursor, directory)
	switch {
	case errors.Is(err, fs.ErrPermission) && directory != "":
		f.exposedPaths = append(f.exposedPaths, directory) // it may hold ignored files
		return nil
	case err != nil:
		return err
	}
	tracked, err := f.listTrackedChildren(directory)
	previousCount := len(f.newlyIgnoredFiles)
	for _, entry := range entries {
		if err == nil {
			err = f.searchChild(localfs.JoinPath(directory, entry.Name()), entry, tracked)
		}
	}
	if directory != "" && tracked.isEmpty() && isRepository(f.root, directory) {
		f.newlyIgnoredFiles = f.newlyIgnoredFiles[:previousCount] // the files of a nested repository were no edits
	}
	return err
}

func (f *exposureFinder) searchChild(path string, entry fs.DirEntry, tracked trackedChildren) error {
	base, isTracked := tracked.files[entry.Name()]
	if isRepositoryName(entry.Name()) || isTracked && (!entry.IsDir() || base.mode == client.ModeSubmodule) {
		return nil
	}
	if entry.IsDir() && tracked.directories[entry.Name()] {
		return f.searchDirectory(path)
	}
	wasIgnored, formerErr := f.withheld.rules.former.IsIgnored(path, entry.IsDir())
	isIgnored, currentErr := f.withheld.rules.current.IsIgnored(path, entry.IsDir())
	switch err := errors.Join(formerErr, currentErr); {
	case err != nil || wasIgnored && isIgnored:
		return err
	case wasIgnored && !f.wasEdit[path]:
		f.exposedPaths = append(f.exposedPaths, path)
	case isIgnored:
		return f.searchNewlyIgnoredChild(path, entry)
	case entry.IsDir():
		return f.searchDirectory(path)
	}
	return nil
}

func (f *exposureFinder) searchNewlyIgnoredChild(path string, entry fs.DirEntry) error {
	switch reason, err := f.withheld.findOmissionReason(path); {
	case err != nil || reason == reasonWithheld:
		return err
	case entry.IsDir():
		return f.searchDirectory(path)
	case entry.Type()&^fs.ModeSymlink == 0:
		f.newlyIgnoredFiles = append(f.newlyIgnoredFiles, path)
	}
	return nil
}

// releaseWithheldPaths makes ordinary the withheld paths that are in includedPaths and, unless it is empty, in selectedPaths.
func (c *Checkout) releaseWithheldPaths(includedPaths, selectedPaths []string) error {
	if len(includedPaths) == 0 {
		return nil
	}
	return c.updateState(func(state *transaction) (err error) {
		for path := range state.readBucket(withheldBucket) {
			if isSelected(path, includedPaths) && (len(selectedPaths) == 0 || isSelected(path, selectedPaths)) {
				err = errors.Join(err, state.Bucket(withheldBucket).Delete([]byte(path)))
			}
		}
		return err
	})
}
