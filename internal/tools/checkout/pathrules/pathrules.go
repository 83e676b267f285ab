// Package pathrules evaluates the .gitignore and .gitattributes files of a tree for single paths.
package pathrules

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"unicode/utf16"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// FileNames are the files that decide how the other files in and below their directory are treated.
var FileNames = []string{gitignore.FileName, gitattributes.FileName}

// RecoveryDirectory is in the root of a new volume, and only root may list it. It is always ignored there.
const RecoveryDirectory = "lost+found"

// Scope is a directory with the ignore rules that apply inside it.
type Scope struct {
	Path  string
	rules *gitignore.Rules
	// isIgnored means that everything in the directory is ignored.
	isIgnored bool
}

// AddPatterns returns s with the content of an ignore file in its directory, at the highest precedence.
func (s Scope) AddPatterns(content []byte) Scope {
	s.rules = s.rules.Extend(s.Path, convertFromUTF16(content))
	return s
}

// GetUTF16Encoding returns "UTF-16LE" or "UTF-16BE" if content starts with that byte order mark, and otherwise "".
func GetUTF16Encoding(content []byte) string {
	switch {
	case bytes.HasPrefix(content, []byte{0xff, 0xfe}):
		return "UTF-16LE"
	case bytes.HasPrefix(content, []byte{0xfe, 0xff}):
		return "UTF-16BE"
	}
	return ""
}

// convertFromUTF16 accepts what the > and >> of Windows PowerShell write. Without it, such a file would ignore nothing.
func convertFromUTF16(content []byte) []byte {
	var order binary.ByteOrder = binary.LittleEndian
	if encoding := GetUTF16Encoding(content); encoding == "UTF-16BE" {
		order = binary.BigEndian
	} else if encoding == "" {
		if bytes.Contains(content, []byte("\x00\n")) { // lines without a byte order mark, whose ASCII is recoverable
			return bytes.ReplaceAll(content, []byte{0}, nil)
		}
		return content
	}
	var units []uint16
	for offset := 2; offset+1 < len(content); offset += 2 {
		units = append(units, order.Uint16(content[offset:]))
	}
	return []byte(string(utf16.Decode(units)))
}

// EnterDirectory returns the scope of the child at path, without that directory's own patterns.
func (s Scope) EnterDirectory(path string) Scope {
	return Scope{path, s.rules, s.IsChildIgnored(path, true)}
}

// IsChildIgnored takes the whole path of an entry of the directory.
func (s Scope) IsChildIgnored(path string, isDirectory bool) bool {
	return s.isIgnored || isDirectory && path == RecoveryDirectory || s.rules.IsIgnored(path, isDirectory)
}

// FileReader returns nil for a path that is not a regular file.
type FileReader func(path string) ([]byte, error)

// Rules read each rule file at most once, when it is first needed. They are safe for concurrent use.
type Rules struct {
	ignores    loader[Scope]
	attributes loader[*gitattributes.Rules]
}

// New returns the rules of the tree that readFile reads. The patterns in excludes have the lowest precedence.
func New(readFile FileReader, excludes []byte) *Rules {
	rules := new(Rules)
	rules.ignores.extend = func(parent Scope, directory string) (Scope, error) {
		content, err := readFile(localfs.JoinPath(directory, gitignore.FileName))
		if directory == "" {
			return parent.AddPatterns(excludes).AddPatterns(content), err
		}
		return parent.EnterDirectory(directory).AddPatterns(content), err
	}
	rules.attributes.extend = func(parent *gitattributes.Rules, directory string) (*gitattributes.Rules, error) {
		content, err := readFile(localfs.JoinPath(directory, gitattributes.FileName))
		return parent.Extend(directory, content), err
	}
	return rules
}

// NewStored returns the rules of the store's tree at position.
func NewStored(ctx context.Context, store *client.Client, position uint64) *Rules {
	return New(func(path string) ([]byte, error) {
		return deferredread.Read(ctx, fmt.Sprintln("rules", position, path), func(ctx context.Context) ([]byte, error) {
			contents, err := ReadStoredFiles(ctx, store, position, []string{path})
			return []byte(contents[path]), err
		})
	}, nil)
}

// ReadStoredFiles has "" for each of paths that is no regular file at position, and fails if a file is redacted or does not decode.
func ReadStoredFiles(ctx context.Context, store *client.Client, position uint64, paths []string) (map[string]string, error) {
	entries, err := store.NewSnapshot(position).StatFiles(ctx, paths)
	if err != nil {
		return nil, err
	}
	contents := map[string]string{}
	var decodeErr error
	addError := func(entry client.Entry, err error) {
		decodeErr = errors.Join(decodeErr, fmt.Errorf("read the rules of %q at position %d: %w", entry.Path, position, err))
	}
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), addError) {
		if err != nil {
			return nil, err
		}
		if contents[file.Path] = ""; change.IsRegularMode(file.Mode) {
			contents[file.Path] = string(file.Content)
		}
	}
	return contents, decodeErr
}

// IsIgnored reports whether a pattern matches path or a directory above it.
func (r *Rules) IsIgnored(path string, isDirectory bool) (bool, error) {
	scope, err := r.ignores.load(localfs.GetParentPath(path))
	return scope.IsChildIgnored(path, isDirectory), err
}

// IsNameIgnored reports whether the last component of ignoredPath is also ignored in a new sibling directory, and so at any depth.
func (r *Rules) IsNameIgnored(ignoredPath string, isDirectory bool) (bool, error) {
	scope, err := r.ignores.load(localfs.GetParentPath(ignoredPath))
	sibling := localfs.JoinPath(scope.Path, "cutlog-probe")
	return !scope.IsChildIgnored(sibling, true) && scope.IsChildIgnored(sibling+"/"+path.Base(ignoredPath), isDirectory), err
}

// GetMergeDriver returns the driver that the attributes give the file at path.
func (r *Rules) GetMergeDriver(path string) (gitattributes.MergeDriver, error) {
	attributes, err := r.attributes.load(localfs.GetParentPath(path))
	return attributes.GetMergeDriver(path), err
}

// loader derives the Value of each directory from that of its parent, once.
type loader[Value any] struct {
	// extend gets the zero Value as the parent of the root.
	extend func(parent Value, directory string) (Value, error)
	// loaders maps a directory to a func() (Value, error).
	loaders sync.Map
}

func (l *loader[Value]) load(directory string) (Value, error) {
	load, _ := l.loaders.LoadOrStore(directory, sync.OnceValues(func() (parent Value, err error) {
		if directory != "" {
			if parent, err = l.load(localfs.GetParentPath(directory)); err != nil {
				return parent, err
			}
		}
		return l.extend(parent, directory)
	}))
	return load.(func() (Value, error))()
}
