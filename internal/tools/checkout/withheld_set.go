package checkout

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// withheldSet recognizes the withheld paths, also after a rename, and their possible copies. It is safe for concurrent use.
type withheldSet struct {
	checkout *Checkout
	// entries is withheldBucket.
	entries   map[string]string
	loadIndex func() (*withheldIndex, error)
	loadRules func() (*localRules, error)
	// loadStoredHashes returns the content hashes of the records.
	loadStoredHashes func() (map[client.Hash]bool, error)
	loadExcludeRules func() (*localRules, error)
	loadMissingFiles func() (missingFiles, error)

	mutex     sync.Mutex
	isChecked map[string]bool
	// matches are the checked paths that are a withheld file or directory, or a possible copy of a file.
	matches map[string]withheldEntry
}

// withheldIndex holds the recorded and the current properties of the withheld paths.
type withheldIndex struct {
	copyDetector
	recorded map[renameKey]withheldEntry
	current  map[string]withheldEntry
}

// renameKey is the identity of a path and an empty name, or the identity of its directory and its name.
type renameKey struct {
	fileIdentity
	name string
}

func listRenameKeys(identity, parentIdentity fileIdentity, name string) []renameKey {
	keys := []renameKey{{identity, ""}, {parentIdentity, name}}
	return slices.DeleteFunc(keys, func(key renameKey) bool { return key.fileIdentity == fileIdentity{} })
}

func (c *Checkout) newWithheldSet(state *transaction) *withheldSet {
	set := &withheldSet{checkout: c, entries: state.readBucket(withheldBucket), isChecked: map[string]bool{}}
	set.loadIndex, set.matches = sync.OnceValues(set.buildIndex), map[string]withheldEntry{}
	set.loadStoredHashes = sync.OnceValues(c.listStoredHashes)
	set.loadExcludeRules, set.loadMissingFiles = sync.OnceValues(c.loadExcludeRules), sync.OnceValues(c.indexMissingFiles)
	set.loadRules = sync.OnceValues(func() (*localRules, error) {
		_, current, err := c.loadLocalRules()
		return current, err
	})
	return set
}

func (w *withheldSet) isIgnored(path string, isDirectory bool) (bool, error) {
	rules, err := w.loadRules()
	if err != nil {
		return false, err
	}
	return rules.isIgnored(path, isDirectory)
}

// isExcluded reports whether the user has chosen to omit the file at path. A negated pattern may keep it from being ignored.
func (w *withheldSet) isExcluded(path string) bool {
	rules, _ := w.loadExcludeRules()              // loadRules reports an unreadable excludeFile
	isExcluded, _ := rules.isIgnored(path, false) // it reads no file
	return isExcluded
}

func (w *withheldSet) buildIndex() (*withheldIndex, error) {
	detector := copyDetector{
		names: map[string]bool{}, filesByLine: map[uint64][]*withheldFile{},
		absentPaths: map[*withheldFile]string{}, published: publishedLines{checkout: w.checkout, isFound: map[uint64]bool{}},
	}
	index := &withheldIndex{detector, map[renameKey]withheldEntry{}, map[string]withheldEntry{}}
	for _, withheldPath := range slices.Sorted(maps.Keys(w.entries)) {
		if err := w.indexEntry(index, withheldPath); err != nil {
			return nil, fmt.Errorf("read %q: %w", withheldPath, err)
		}
	}
	return index, nil
}

// describePath returns the entry of a path that becomes withheld.
func (w *withheldSet) describePath(path string) (withheldEntry, error) {
	entry, err := w.refreshEntry(path, withheldEntry{})
	for index := range entry.files {
		entry.files[index].isNew = false
	}
	return entry, err
}

func (w *withheldSet) indexEntry(index *withheldIndex, withheldPath string) error {
	var recorded withheldEntry
	err := codec.Decode([]byte(w.entries[withheldPath]), &recorded)
	if err == nil {
		recorded.files, err = w.checkout.dropTrackedFiles(withheldPath, recorded.files)
	}
	if err != nil {
		return err
	}
	current, err := w.refreshEntry(withheldPath, recorded)
	isIgnored, rulesErr := w.isIgnored(withheldPath, current.isDirectory)
	if current.isAbsent && !isIgnored {
		current.files = recorded.files // it may return from outside the checkout
	}
	current.isAbsent = current.isAbsent || current.isInferred && current.isDirectory
	index.current[withheldPath] = current
	for _, key := range listRenameKeys(recorded.identity, recorded.parentIdentity, path.Base(withheldPath)) {
		if _, hasOther := index.recorded[key]; !hasOther || !recorded.isAbsent { // an earlier path of a renamed entry has outdated files
			index.recorded[key] = recorded
		}
	}
	// The copies of a path that is ignored again are ordinary files, as in git.
	if err := errors.Join(err, ignoreUnreadable(rulesErr)); err != nil || isIgnored {
		return err
	}
	if !recorded.isAbsent {
		index.addNames(withheldPath, &recorded, &current)
	}
	storedHashes, err := w.loadStoredHashes()
	files := slices.Concat(recorded.files, current.files)
	if recorded.isAbsent && current.isAbsent {
		files = recorded.files
		for fileIndex := range files {
			index.absentPaths[&files[fileIndex]] = withheldPath
		}
	}
	index.addContents(files, storedHashes)
	return err
}

// containsPath reports whether the untracked path, or a directory above it, is withheld. A possible copy is not.
func (w *withheldSet) containsPath(untrackedPath string) (bool, error) {
	reason, err := w.findOmissionReason(untrackedPath)
	return reason == reasonWithheld, err
}

// findOmissionReason returns reasonWithheld, reasonPossibleCopy, or "" if untrackedPath is an ordinary new path.
func (w *withheldSet) findOmissionReason(untrackedPath string) (string, error) {
	if len(w.entries) == 0 {
		return "", nil
	}
	index, err := w.loadIndex()
	if err != nil {
		return "", err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for length, character := range []byte(untrackedPath + "/") {
		if character != '/' {
			continue
		}
		prefix := untrackedPath[:length]
		entry, isFound := index.current[prefix]
		if !isFound {
			if err := w.checkPath(index, prefix); err != nil {
				return "", err
			}
			entry, isFound = w.matches[prefix]
		}
		if isFound && (!entry.isInferred || !entry.isAbsent && w.isExcluded(prefix)) {
			return reasonWithheld, nil
		} else if isFound && !entry.isAbsent {
			return reasonPossibleCopy, nil
		}
	}
	return "", nil
}

// checkPath adds candidatePath to matches if it is a renamed entry or a possible copy.
func (w *withheldSet) checkPath(index *withheldIndex, candidatePath string) error {
	if w.isChecked[candidatePath] {
		return nil
	}
	var isTracked bool
	err := w.checkout.viewState(func(state *transaction) error {
		isTracked = state.hasPathAtOrBelow(recordsBucket, candidatePath)
		return nil
	})
	var original *withheldEntry
	if err == nil && !isTracked {
		original, err = w.findOriginal(index, candidatePath)
	}
	if err = ignoreUnreadable(err); original != nil {
		w.matches[candidatePath], err = w.refreshEntry(candidatePath, *original)
	}
	w.isChecked[candidatePath] = err == nil
	return err
}

// findOriginal returns the entry that was renamed to candidatePath, a new one for a possible copy, or nil.
func (w *withheldSet) findOriginal(index *withheldIndex, candidatePath string) (*withheldEntry, error) {
	cursor := localfs.NewCursor(w.checkout.root)
	defer cursor.Close()
	directory, name, err := cursor.OpenParent(candidatePath)
	if err != nil {
		return nil, err
	}
	for _, key := range listRenameKeys(getFileIdentity(directory, name), getFileIdentity(directory, "."), name) {
		if original, isRenamed := index.recorded[key]; isRenamed {
			return &original, nil
		}
	}
	hasName := index.matchesName(candidatePath)
	if !hasName && len(index.filesByLine) == 0 {
		return nil, nil
	}
	local, err := inspectFile(directory, name, &record{})
	if err := ignoreUnreadable(err); err != nil || local.isAbsent() {
		return nil, err
	}
	if storedHashes, err := w.loadStoredHashes(); err != nil || storedHashes[local.sha256] {
		return nil, err
	}
	if !hasName {
		if isMatch, err := index.matchesContent(name, &local); err != nil || !isMatch {
			return nil, err
		}
	}
	return &withheldEntry{isInferred: true}, nil
}

// listCurrentEntries returns the refreshed entries and the matches.
func (w *withheldSet) listCurrentEntries() (map[string]withheldEntry, error) {
	index, err := w.loadIndex()
	if err != nil {
		return nil, err
	}
	entries := maps.Clone(index.current)
	maps.Copy(entries, w.matches)
	return entries, nil
}

// listChangedEntries returns the matches, and the entries whose files have changed.
func (w *withheldSet) listChangedEntries() (map[string]withheldEntry, error) {
	entries, err := w.listCurrentEntries()
	maps.DeleteFunc(entries, func(path string, entry withheldEntry) bool {
		return string(codec.Append(nil, &entry)) == w.entries[path]
	})
	return entries, err
}

// listNewFiles returns the sorted paths of the withheld files that have isNew.
func (w *withheldSet) listNewFiles() (paths []string, _ error) {
	entries, err := w.listCurrentEntries()
	for path, entry := range entries {
		for _, file := range entry.files {
			if file.isNew && !entry.isAbsent && !w.isExcluded(path+file.suffix) {
				paths = append(paths, path+file.suffix)
			}
		}
	}
	slices.Sort(paths)
	return paths, err
}
