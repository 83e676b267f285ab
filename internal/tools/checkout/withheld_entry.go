package checkout

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// fileIdentity survives a rename. The inode alone is not enough, because the next new file gets that of a deleted one.
// It is zero if the file system has no birth times.
type fileIdentity struct{ inode, birthNanoseconds uint64 }

// Code implements codec.Value.
func (i *fileIdentity) Code(c *codec.Coder) {
	codec.Uint(c, &i.inode)
	codec.Uint(c, &i.birthNanoseconds)
}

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
	files       []withheldFile
	isDirectory bool
	// matchesName means that a new file with the last component of the path, as any of its components, is a possible copy.
	matchesName bool
	// isCopy means that the file had the name, the inode or the content of a withheld one.
	isCopy bool
	// isAbsent is not stored.
	isAbsent bool
}

// Code implements codec.Value.
func (e *withheldEntry) Code(c *codec.Coder) {
	e.identity.Code(c)
	e.parentIdentity.Code(c)
	codec.Values(c, &e.files)
	c.Bool(&e.isDirectory)
	c.Bool(&e.matchesName)
	c.Bool(&e.isCopy)
}

type withheldFile struct {
	// suffix follows the entry's path. It is empty or starts with a slash.
	suffix string
	// record has no version. Its signature saves reading the file again.
	record
	identity fileIdentity
}

// Code implements codec.Value.
func (f *withheldFile) Code(c *codec.Coder) {
	c.String(&f.suffix)
	f.record.Code(c)
	f.identity.Code(c)
}

func (t *transaction) putWithheldEntries(entries map[string]withheldEntry) (err error) {
	for _, path := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[path]; entry.isCopy && entry.isAbsent {
			err = errors.Join(err, t.Bucket(withheldBucket).Delete([]byte(path)))
		} else {
			err = errors.Join(err, t.Bucket(withheldBucket).Put([]byte(path), codec.Append(nil, &entry)))
		}
	}
	return err
}

// ignoreUnreadable drops the errors that must not let a withheld file stop a command.
func ignoreUnreadable(err error) error {
	if localfs.IsAbsent(err) || errors.Is(err, fs.ErrPermission) || errors.Is(err, errChangedDuringRead) {
		return nil
	}
	return err
}

// refreshEntry returns entry with the current properties of path. An absent path keeps them, because it may return.
func (w *withheldSet) refreshEntry(path string, entry withheldEntry) (withheldEntry, error) {
	lister := withheldLister{w.rules.current, localfs.NewCursor(w.checkout.root), path, map[string]withheldFile{}, nil}
	defer lister.cursor.Close()
	for _, file := range entry.files {
		lister.previous[file.suffix] = file
	}
	var info fs.FileInfo
	directory, name, err := lister.cursor.OpenParent(path)
	if err == nil {
		info, err = directory.Lstat(name)
	}
	if entry.isAbsent = localfs.IsAbsent(err) || err == nil && entry.isCopy && info.IsDir(); err != nil || entry.isAbsent {
		return entry, ignoreUnreadable(err)
	}
	entry.identity, entry.parentIdentity, entry.isDirectory = getFileIdentity(directory, name), getFileIdentity(directory, "."), info.IsDir()
	if err := ignoreUnreadable(lister.addFiles("", info.IsDir())); err != nil {
		return entry, err
	}
	err = w.checkout.viewState(func(state *transaction) error {
		entry.files = slices.DeleteFunc(lister.files, func(file withheldFile) bool { return state.isTracked(path + file.suffix) })
		return nil
	})
	return entry, err
}

// withheldLister collects the files at or below path that are not ignored.
type withheldLister struct {
	rules    *pathrules.Rules
	cursor   *localfs.Cursor
	path     string
	previous map[string]withheldFile
	files    []withheldFile
}

func (l *withheldLister) addFiles(suffix string, isDirectory bool) error {
	if isIgnored, err := l.rules.IsIgnored(l.path+suffix, isDirectory); err != nil || isIgnored {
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
	directory, name, err := l.cursor.OpenParent(l.path + suffix)
	if err != nil {
		return err
	}
	file := l.previous[suffix]
	local, err := inspectFile(directory, name, &file.record)
	if err := ignoreUnreadable(err); err != nil || local.isAbsent() {
		return err
	}
	if current := computeSignature(local.info); current != file.signature {
		file = withheldFile{suffix, record{fileState: local.fileState, signature: current}, getFileIdentity(directory, name)}
	}
	l.files = append(l.files, file)
	return nil
}
