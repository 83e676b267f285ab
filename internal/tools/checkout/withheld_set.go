package checkout

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A match outside a withheld path may be an unrelated file, so a save is refused until the user has decided.
const reasonPossibleCopy = "it has the name or the content of a withheld file; ignore it, or use `cutlog save --include`"

// minCopyBytes leaves out the contents that unrelated files share, such as "" and "{}".
const minCopyBytes = 4

// withheldSet recognizes the withheld paths by path, inode, name and exact content. It is safe for concurrent use.
type withheldSet struct {
	checkout *Checkout
	rules    *ruleFiles
	// entries is withheldBucket.
	entries   map[string]string
	loadIndex func() (*withheldIndex, error)
	// loadStoredHashes returns the content hashes of the records.
	loadStoredHashes func() (map[client.Hash]bool, error)

	mutex     sync.Mutex
	isChecked map[string]bool
	// matches are the checked paths that are a renamed entry or a possible copy.
	matches map[string]withheldEntry
}

// withheldIndex holds the recorded and the current properties of the withheld paths.
type withheldIndex struct {
	recorded map[renameKey]withheldEntry
	current  map[string]withheldEntry
	// names, hashes and identities leave out the paths that are ignored again. Their copies are ordinary files, as in git.
	names      map[string]bool
	hashes     map[client.Hash]bool
	identities map[fileIdentity]bool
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

func loadWithheldSet(c *Checkout) (_ *withheldSet, err error) {
	set := &withheldSet{checkout: c, isChecked: map[string]bool{}, matches: map[string]withheldEntry{}}
	set.loadIndex, set.loadStoredHashes = sync.OnceValues(set.buildIndex), sync.OnceValues(set.listStoredHashes)
	if set.rules, err = loadRuleFiles(c); err == nil {
		set.entries, err = c.loadBucket(withheldBucket)
	}
	return set, err
}

func (w *withheldSet) listStoredHashes() (map[client.Hash]bool, error) {
	hashes := map[client.Hash]bool{}
	return hashes, w.checkout.viewState(func(state *transaction) error {
		return state.records.ForEach(func(_, encoded []byte) error {
			base, err := decodeRecord(encoded)
			hashes[base.sha256] = true
			return err
		})
	})
}

func (w *withheldSet) buildIndex() (*withheldIndex, error) {
	index := &withheldIndex{
		map[renameKey]withheldEntry{}, map[string]withheldEntry{}, map[string]bool{}, map[client.Hash]bool{}, map[fileIdentity]bool{},
	}
	for _, withheldPath := range slices.Sorted(maps.Keys(w.entries)) {
		if err := w.indexEntry(index, withheldPath); err != nil {
			return nil, fmt.Errorf("read %q: %w", withheldPath, err)
		}
	}
	delete(index.identities, fileIdentity{})
	return index, nil
}

func (w *withheldSet) indexEntry(index *withheldIndex, withheldPath string) error {
	var recorded withheldEntry
	if err := codec.Decode([]byte(w.entries[withheldPath]), &recorded); err != nil {
		return err
	}
	current, err := w.refreshEntry(withheldPath, recorded)
	index.current[withheldPath] = current
	for _, key := range listRenameKeys(recorded.identity, recorded.parentIdentity, path.Base(withheldPath)) {
		if _, hasOther := index.recorded[key]; !hasOther || !recorded.isCopy {
			index.recorded[key] = recorded
		}
	}
	isIgnored, rulesErr := w.rules.current.IsIgnored(withheldPath, current.isDirectory)
	if err := errors.Join(err, ignoreUnreadable(rulesErr)); err != nil || isIgnored {
		return err
	}
	if recorded.matchesName {
		index.names[path.Base(withheldPath)] = true
	}
	return w.checkout.viewState(func(state *transaction) error {
		for _, file := range slices.Concat(recorded.files, current.files) {
			if !state.isTracked(withheldPath + file.suffix) {
				index.hashes[file.sha256], index.identities[file.identity] = true, true
			}
		}
		return nil
	})
}

// isIgnoredOrWithheld reports whether the untracked path, or a directory above it, is ignored by rules or withheld.
func (w *withheldSet) isIgnoredOrWithheld(rules *pathrules.Rules, untrackedPath string, isDirectory bool) (bool, error) {
	if isIgnored, err := rules.IsIgnored(untrackedPath, isDirectory); err != nil || isIgnored {
		return isIgnored, err
	}
	reason, err := w.findOmissionReason(untrackedPath)
	return reason == reasonWithheld, err
}

// isOmitted reports whether the untracked file at path is ignored by rules, is withheld, or is a possible copy.
func (w *withheldSet) isOmitted(rules *pathrules.Rules, path string) (bool, error) {
	isIgnored, rulesErr := rules.IsIgnored(path, false)
	reason, err := w.findOmissionReason(path)
	return isIgnored || reason != "", errors.Join(rulesErr, err)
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
		if isFound && (!entry.isCopy || !entry.isAbsent && w.rules.isExcluded(prefix, false)) {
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
		isTracked = state.isTrackedAtOrBelow(candidatePath)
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
	identity := getFileIdentity(directory, name)
	for _, key := range listRenameKeys(identity, getFileIdentity(directory, "."), name) {
		if original, isRenamed := index.recorded[key]; isRenamed {
			return &original, nil
		}
	}
	local, err := inspectFile(directory, name, &record{})
	if err := ignoreUnreadable(err); err != nil || local.isAbsent() {
		return nil, err
	}
	hasName := slices.ContainsFunc(strings.Split(candidatePath, "/"), func(component string) bool { return index.names[component] })
	hasContent := index.hashes[local.sha256] && len(local.content) >= minCopyBytes
	if !hasName && !hasContent && !index.identities[identity] {
		return nil, nil
	}
	// The content of a record is published already.
	if storedHashes, err := w.loadStoredHashes(); err != nil || storedHashes[local.sha256] {
		return nil, err
	}
	return &withheldEntry{isCopy: true}, nil
}

// listChangedEntries returns the matches, and the entries that have to be stored again or deleted.
func (w *withheldSet) listChangedEntries() (map[string]withheldEntry, error) {
	index, err := w.loadIndex()
	if err != nil {
		return nil, err
	}
	entries := maps.Clone(index.current)
	maps.DeleteFunc(entries, func(path string, entry withheldEntry) bool {
		return string(codec.Append(nil, &entry)) == w.entries[path] && (!entry.isCopy || !entry.isAbsent)
	})
	maps.Copy(entries, w.matches)
	return entries, nil
}

// checkPossibleCopies refuses a save whose scan has skipped a possible copy.
func (f *ruleFiles) checkPossibleCopies(skipped []Omission, options SaveOptions) error {
	copyPaths := listOmittedPaths(skipped, reasonPossibleCopy)
	if len(copyPaths) == 0 {
		return nil
	}
	return fmt.Errorf("%s has the name or the content of a withheld path, which was ignored until the rules changed; %s",
		gitformat.QuotePath(copyPaths[0]), formatInclusionAdvice(copyPaths, options, f.excludes))
}
