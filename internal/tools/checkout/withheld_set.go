package checkout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// fileIdentity survives a rename. The inode alone is not enough, because the next new file gets that of a deleted one.
type fileIdentity struct{ inode, birthNanoseconds uint64 }

// withheldEntry describes a withheld file or directory as it was last seen.
type withheldEntry struct {
	// identity is zero if the file system has no birth times.
	identity fileIdentity
	// fingerprint survives a copy. It is zero for an empty or unreadable file or directory.
	fingerprint client.Hash
	// isAbsent means that a scan of the whole checkout has found nothing at the path.
	isAbsent bool
	// isNameIgnored means that the former rules ignored the last component of the path at any depth.
	isNameIgnored bool
	// isInferred means that only a name or a fingerprint relates the path to a withheld one.
	isInferred  bool
	isDirectory bool
}

// Code implements codec.Value.
func (e *withheldEntry) Code(c *codec.Coder) {
	codec.Uint(c, &e.identity.inode)
	codec.Uint(c, &e.identity.birthNanoseconds)
	c.Fixed(e.fingerprint[:])
	c.Bool(&e.isAbsent)
	c.Bool(&e.isNameIgnored)
	c.Bool(&e.isInferred)
	c.Bool(&e.isDirectory)
}

func (t *transaction) putWithheldEntries(entries map[string]withheldEntry) (err error) {
	for _, path := range slices.Sorted(maps.Keys(entries)) {
		err = errors.Join(err, t.Bucket(withheldBucket).Put([]byte(path), codec.Append(nil, new(entries[path]))))
	}
	return err
}

// describePath reads a file's content only if shouldRead.
func (c *Checkout) describePath(path string, shouldRead bool) (entry withheldEntry, err error) {
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	var info fs.FileInfo
	directory, name, err := cursor.OpenParent(path)
	if err == nil {
		info, err = directory.Lstat(name)
	}
	if err == nil {
		if birthTime := localfs.GetBirthTime(directory, name); birthTime != 0 {
			entry.identity = fileIdentity{localfs.GetInode(info), birthTime}
		}
		if entry.isDirectory = info.IsDir(); entry.isDirectory {
			entry.fingerprint, err = computeDirectoryFingerprint(cursor, path)
		} else if shouldRead {
			entry.fingerprint, err = computeFileFingerprint(directory, name)
		}
	}
	if entry.isAbsent = localfs.IsAbsent(err); entry.isAbsent || errors.Is(err, fs.ErrPermission) || errors.Is(err, errChangedDuringRead) {
		err = nil
	}
	return entry, err
}

// computeFileFingerprint includes the name, because a withheld file can equal a tracked one, such as its template.
func computeFileFingerprint(directory *os.Root, name string) (client.Hash, error) {
	local, err := inspectFile(directory, name, &record{})
	if err != nil || len(local.content) == 0 {
		return client.Hash{}, err
	}
	return sha256.Sum256(append(local.sha256[:], name...)), nil
}

// computeDirectoryFingerprint hashes the names of the children, and the sizes of the regular ones.
func computeDirectoryFingerprint(cursor *localfs.Cursor, path string) (client.Hash, error) {
	children, err := listEntries(cursor, path)
	if err != nil || len(children) == 0 {
		return client.Hash{}, err
	}
	var listing []byte
	for _, child := range children {
		var size int64
		if info, err := child.Info(); err == nil && info.Mode().IsRegular() {
			size = info.Size()
		}
		listing = fmt.Appendf(listing, "%s/%d/", child.Name(), size)
	}
	// The names of subdirectories alone, such as "src", identify nothing.
	if !slices.ContainsFunc(children, func(child fs.DirEntry) bool { return !child.IsDir() }) {
		inner, err := computeDirectoryFingerprint(cursor, path+"/"+children[0].Name())
		if err != nil || inner == (client.Hash{}) {
			return inner, err
		}
		listing = append(listing, inner[:]...)
	}
	return sha256.Sum256(listing), nil
}

// withheldSet recognizes the withheld paths, also after they were moved or copied. It is safe for concurrent use.
type withheldSet struct {
	checkout *Checkout
	// entries is withheldBucket.
	entries   map[string]string
	loadIndex func() (*withheldIndex, error)
	// loadStoredHashes returns the content hashes of the records.
	loadStoredHashes func() (map[client.Hash]bool, error)

	mutex     sync.Mutex
	isChecked map[string]bool
	// matches are the checked paths that are a withheld file or directory, or a copy of one.
	matches map[string]withheldEntry
}

// withheldIndex holds the recorded and the current properties of the withheld paths.
type withheldIndex struct {
	identities   map[fileIdentity]withheldEntry
	fingerprints map[client.Hash]bool
	// knownNames has the last component of every path, and ignoredNames has those with isNameIgnored.
	knownNames, ignoredNames map[string]bool
	// matchingNames match regardless of content. They are those of the entries that
	// the last scan found, and that have isNameIgnored or are files that have moved since.
	matchingNames map[entryName]bool
	changed       map[string]withheldEntry
}

type entryName struct {
	name        string
	isDirectory bool
}

func (c *Checkout) newWithheldSet(state *transaction) *withheldSet {
	set := &withheldSet{checkout: c, entries: state.readBucket(withheldBucket), isChecked: map[string]bool{}}
	set.loadIndex, set.matches = sync.OnceValues(set.buildIndex), map[string]withheldEntry{}
	set.loadStoredHashes = sync.OnceValues(c.listStoredHashes)
	return set
}

func (w *withheldSet) buildIndex() (*withheldIndex, error) {
	index := &withheldIndex{
		identities: map[fileIdentity]withheldEntry{}, fingerprints: map[client.Hash]bool{}, changed: map[string]withheldEntry{},
		knownNames: map[string]bool{}, ignoredNames: map[string]bool{}, matchingNames: map[entryName]bool{},
	}
	for withheldPath, encoded := range w.entries {
		var recorded withheldEntry
		current, err := w.checkout.describePath(withheldPath, true)
		if err == nil && encoded != "" { // it is empty during the migration
			err = codec.Decode([]byte(encoded), &recorded)
		}
		if err != nil {
			return nil, fmt.Errorf("read %q: %w", withheldPath, err)
		}
		isReplaced := current.identity != recorded.identity && current.fingerprint != recorded.fingerprint
		name := path.Base(withheldPath)
		index.knownNames[name] = true
		if !recorded.isAbsent && (recorded.isNameIgnored || !recorded.isDirectory && (current.isAbsent || isReplaced)) {
			index.matchingNames[entryName{name, recorded.isDirectory}] = true
			if recorded == (withheldEntry{}) { // the path was absent at the migration, so its type is unknown
				index.matchingNames[entryName{name, true}] = true
			}
		}
		index.ignoredNames[name] = index.ignoredNames[name] || recorded.isNameIgnored
		current.isNameIgnored, current.isInferred = recorded.isNameIgnored, recorded.isInferred
		if current.isAbsent {
			current = recorded
			current.isAbsent = encoded != ""
		}
		if current != recorded || encoded == "" {
			index.changed[withheldPath] = current
		}
		for _, entry := range []withheldEntry{recorded, current} {
			index.identities[entry.identity], index.fingerprints[entry.fingerprint] = entry, true
		}
	}
	delete(index.identities, fileIdentity{})
	delete(index.fingerprints, client.Hash{})
	return index, nil
}

// containsPath reports whether the untracked path, or a directory above it, is withheld.
func (w *withheldSet) containsPath(untrackedPath string) (bool, error) {
	if isListed := isWithheld(untrackedPath, w.entries); isListed || len(w.entries) == 0 {
		return isListed, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for current := untrackedPath; current != ""; current = getParentPath(current) {
		if !w.isChecked[current] {
			if err := w.checkPath(current); err != nil {
				return false, err
			}
			w.isChecked[current] = true
		}
	}
	// The check of a directory can match single files below it.
	for current := untrackedPath; current != ""; current = getParentPath(current) {
		if _, isMatch := w.matches[current]; isMatch {
			return true, nil
		}
	}
	return false, nil
}

func (w *withheldSet) checkPath(candidatePath string) error {
	index, err := w.loadIndex()
	if err != nil {
		return err
	}
	name := path.Base(candidatePath)
	entry, err := w.checkout.describePath(candidatePath, index.knownNames[name])
	original, isSameFile := index.identities[entry.identity]
	entry.isNameIgnored, entry.isInferred = index.ignoredNames[name], !isSameFile || original.isInferred
	isMatch := isSameFile || index.fingerprints[entry.fingerprint] || index.matchingNames[entryName{name, entry.isDirectory}]
	if err != nil || !isMatch {
		return err
	}
	var isTracked bool
	err = w.checkout.viewState(func(state *transaction) error {
		isTracked = state.hasPathAtOrBelow(recordsBucket, candidatePath)
		return nil
	})
	switch {
	case err != nil || isTracked:
		return err
	case !isSameFile:
		return w.addInferredCopy(candidatePath, entry)
	}
	w.matches[candidatePath] = entry
	return nil
}

// listChangedEntries returns the matches, and the entries whose files have changed.
func (w *withheldSet) listChangedEntries() (map[string]withheldEntry, error) {
	index, err := w.loadIndex()
	if err != nil {
		return nil, err
	}
	changed := maps.Clone(index.changed)
	maps.Copy(changed, w.matches)
	return changed, nil
}
