package checkout

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// fileIdentity survives a rename. The inode alone is not enough, because the next new file gets that of a deleted one.
// It is zero if the file system has no birth times.
type fileIdentity struct{ inode, birthNanoseconds uint64 }

func getFileIdentity(directory *os.Root, name string) fileIdentity {
	info, err := directory.Lstat(name)
	if birthTime := localfs.GetBirthTime(directory, name); err == nil && birthTime != 0 {
		return fileIdentity{localfs.GetInode(info), birthTime}
	}
	return fileIdentity{}
}

// withheldEntry describes a withheld file or directory as it was last seen.
type withheldEntry struct {
	identity, parentIdentity fileIdentity
	// files are at or below the path, and are neither tracked nor ignored.
	files []withheldFile
	// isAbsent means that a scan of the whole checkout has found nothing at the path.
	isAbsent bool
	// isNameIgnored means that the former rules ignored the last component of the path at any depth.
	isNameIgnored bool
	// isInferred means that the file only resembles a withheld one.
	isInferred  bool
	isDirectory bool
	// isTypeUnknown means that the path was absent at the migration from format version 2.
	isTypeUnknown bool
}

// Code implements codec.Value.
func (e *withheldEntry) Code(c *codec.Coder) {
	for _, identity := range []*fileIdentity{&e.identity, &e.parentIdentity} {
		codec.Uint(c, &identity.inode)
		codec.Uint(c, &identity.birthNanoseconds)
	}
	codec.Values(c, &e.files)
	c.Bool(&e.isAbsent)
	c.Bool(&e.isNameIgnored)
	c.Bool(&e.isInferred)
	c.Bool(&e.isDirectory)
	c.Bool(&e.isTypeUnknown)
}

type withheldFile struct {
	// suffix follows the entry's path. It is empty or starts with a slash.
	suffix string
	// record has no version. Its signature saves reading the file again.
	record
	sample lineSample
	// isNew means that the file may be a moved tracked one. After its path was withheld, it appeared, got the
	// content of a record, or was rewritten while a tracked file with its name, content or inode was missing.
	isNew bool
}

// Code implements codec.Value.
func (f *withheldFile) Code(c *codec.Coder) {
	c.String(&f.suffix)
	f.record.Code(c)
	codec.Slice(c, &f.sample, (*codec.Coder).Fixed64)
	c.Bool(&f.isNew)
}

func (t *transaction) putWithheldEntries(entries map[string]withheldEntry) (err error) {
	for _, path := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[path]; entry.isInferred && entry.isAbsent {
			err = errors.Join(err, t.Bucket(withheldBucket).Delete([]byte(path)))
		} else {
			err = errors.Join(err, t.Bucket(withheldBucket).Put([]byte(path), codec.Append(nil, &entry)))
		}
	}
	return err
}

func (c *Checkout) listStoredHashes() (map[client.Hash]bool, error) {
	hashes := map[client.Hash]bool{}
	return hashes, c.viewState(func(state *transaction) error {
		return state.records.ForEach(func(_, encoded []byte) error {
			base, err := decodeRecord(encoded)
			hashes[base.sha256] = true
			return err
		})
	})
}

// ignoreUnreadable drops the errors that must not let a withheld file stop a command.
func ignoreUnreadable(err error) error {
	if localfs.IsAbsent(err) || errors.Is(err, fs.ErrPermission) || errors.Is(err, errChangedDuringRead) {
		return nil
	}
	return err
}

// refreshEntry returns entry with the current properties of path. An absent path keeps its identities, and has no files.
func (w *withheldSet) refreshEntry(path string, entry withheldEntry) (withheldEntry, error) {
	lister := withheldLister{withheldSet: w, cursor: localfs.NewCursor(w.checkout.root), path: path, previous: map[string]withheldFile{}}
	defer lister.cursor.Close()
	for _, file := range entry.files {
		lister.previous[file.suffix] = file
	}
	var info fs.FileInfo
	directory, name, err := lister.cursor.OpenParent(path)
	if err == nil {
		info, err = directory.Lstat(name)
	}
	if entry.isAbsent = localfs.IsAbsent(err); err == nil {
		entry.identity, entry.parentIdentity, entry.isDirectory = getFileIdentity(directory, name), getFileIdentity(directory, "."), info.IsDir()
		err = lister.addFiles("", info.IsDir())
	}
	var stateErr error
	entry.files, stateErr = w.checkout.dropTrackedFiles(path, lister.files)
	return entry, errors.Join(ignoreUnreadable(err), stateErr)
}

func (c *Checkout) dropTrackedFiles(path string, files []withheldFile) (untracked []withheldFile, err error) {
	err = c.viewState(func(state *transaction) error {
		untracked = slices.DeleteFunc(files, func(file withheldFile) bool { return state.records.Get([]byte(path+file.suffix)) != nil })
		return nil
	})
	return untracked, err
}

// withheldLister collects the files at or below path that are not ignored.
type withheldLister struct {
	*withheldSet
	cursor   *localfs.Cursor
	path     string
	previous map[string]withheldFile
	files    []withheldFile
}

func (l *withheldLister) addFiles(suffix string, isDirectory bool) error {
	if isIgnored, err := l.isIgnored(l.path+suffix, isDirectory); err != nil || isIgnored {
		return err
	} else if !isDirectory {
		return l.addFile(suffix)
	}
	children, err := listEntries(l.cursor, l.path+suffix)
	for _, child := range children {
		if err == nil && !isRepositoryName(child.Name()) {
			err = ignoreUnreadable(l.addFiles(suffix+"/"+child.Name(), child.IsDir()))
		}
	}
	return err
}

func (l *withheldLister) addFile(suffix string) error {
	file, wasListed := l.previous[suffix]
	local, err := inspectPath(l.cursor, l.path+suffix, &file.record)
	if err := ignoreUnreadable(err); err != nil || local.isAbsent() {
		return err
	}
	if !wasListed || local.sha256 != file.sha256 {
		storedHashes, err := l.loadStoredHashes()
		if err != nil {
			return err
		}
		file.sample, file.isNew = sampleLines(local.content), file.isNew || !wasListed || storedHashes[local.sha256]
	}
	if !file.isNew && computeSignature(local.info) != file.signature {
		missing, err := l.loadMissingFiles()
		if err != nil {
			return err
		}
		file.isNew = missing.findTarget(&client.Entry{Path: l.path + suffix, SHA256: local.sha256}) != "" ||
			localfs.GetInode(local.info) != file.signature.inode && missing.findRenameSource(l.cursor, l.path+suffix) != ""
	}
	file.suffix, file.fileState, file.signature = suffix, local.fileState, computeSignature(local.info)
	l.files = append(l.files, file)
	return nil
}
