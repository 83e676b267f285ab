// Package displaced keeps the files that a sync has taken out of the tree, until no write to them can be lost.
//
// Such a file can still be written: by an open(2) that had already resolved its path, or through any descriptor where the system
// cannot report writers. A later sweep deletes it if it is closed and unchanged, and otherwise preserves it for the user.
// See journal/concurrent-edits.md.
package displaced

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	displacedDirectory = localfs.StateDirectory + "/displaced"
	// displacedGracePeriod exceeds the time for which a thread can stall inside open(2).
	displacedGracePeriod = 10 * time.Second
	// maxDisplacedPathBytes keeps a name, with its base64 path, within 255 bytes.
	maxDisplacedPathBytes = 120
	// base64Marker cannot occur in the percent-encoded paths of format version 1.
	base64Marker = ","
)

// Files are the displaced, retained and preserved files of one checkout, whose lock the caller holds.
type Files struct {
	root                       *os.Root
	displacedCount, sweptCount atomic.Int64
	referenceProbe             localfs.ReferenceProbe
	// lacksLeases makes the sweep act as on a network file system, in tests.
	lacksLeases bool
}

// New returns the files of the checkout at root.
func New(root *os.Root) *Files { return &Files{root: root} }

// displacedName is the name of a file in displacedDirectory.
type displacedName struct {
	expectedSHA256, id, path string
}

// String encodes the end of the path, so that the name matches no pattern that selects source files.
func (n displacedName) String() string {
	path := n.path[max(len(n.path)-maxDisplacedPathBytes, 0):]
	return n.expectedSHA256 + "-" + n.id + "-" + base64Marker + base64.RawURLEncoding.EncodeToString([]byte(path))
}

func parseDisplacedName(name string) (parsed displacedName, ok bool) {
	fields := strings.SplitN(name, "-", 3)
	if len(fields) != 3 || len(fields[0]) != hex.EncodedLen(sha256.Size) {
		return parsed, false
	}
	// The path serves only a warning, so a file whose path does not decode is still swept.
	path, _ := url.PathUnescape(fields[2])
	if encoded, isBase64 := strings.CutPrefix(fields[2], base64Marker); isBase64 {
		decoded, _ := base64.RawURLEncoding.DecodeString(encoded)
		path = string(decoded)
	}
	return displacedName{fields[0], fields[1], path}, true
}

// CreatePath returns a new path that records the time, the expected content and the end of path.
func (f *Files) CreatePath(path string, expectedSHA256 change.Hash) (string, error) {
	f.displacedCount.Add(1)
	directory := fmt.Sprintf("%s/%d", displacedDirectory, time.Now().Unix())
	name := displacedName{hex.EncodeToString(expectedSHA256[:]), rand.Text(), path}
	return directory + "/" + name.String(), localfs.CreateDirectories(f.root, directory)
}

// RetireFile takes the former regular file of path, which is at currentPath and had expectedSHA256.
func (f *Files) RetireFile(path, currentPath string, expectedSHA256 change.Hash) error {
	displacedPath, err := f.CreatePath(path, expectedSHA256)
	if err != nil {
		return err
	}
	return f.root.Rename(currentPath, displacedPath)
}

// LoadIndex returns a function that reports whether a displaced file came from path, and had expectedSHA256.
func (f *Files) LoadIndex() (hasFile func(path string, expectedSHA256 change.Hash) bool, _ error) {
	displacedPaths, err := fs.Glob(f.root.FS(), displacedDirectory+"/*/*")
	isDisplaced := map[string]bool{}
	for _, displacedPath := range displacedPaths {
		name, _ := parseDisplacedName(path.Base(displacedPath))
		name.id = ""
		isDisplaced[name.String()] = true
	}
	return func(path string, expectedSHA256 change.Hash) bool {
		return isDisplaced[displacedName{hex.EncodeToString(expectedSHA256[:]), "", path}.String()]
	}, err
}

// hashFile returns the SHA-256 of the file at path in hexadecimal, or "" if it is absent or larger than any stored file.
func (f *Files) hashFile(path string) (string, error) {
	info, err := f.root.Lstat(path)
	if localfs.IsAbsent(err) || err == nil && (localfs.GetMode(info) == 0 || info.Size() > change.MaxFileBytes) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	content, err := localfs.ReadContent(f.root, path, info)
	return fmt.Sprintf("%x", sha256.Sum256(content)), err
}

// MigrateFromVersion1 renames the displaced files. It can be repeated after a kill.
func (f *Files) MigrateFromVersion1() error {
	displacedPaths, err := fs.Glob(f.root.FS(), displacedDirectory+"/*/*")
	for _, displacedPath := range displacedPaths {
		if name, ok := parseDisplacedName(path.Base(displacedPath)); ok && err == nil {
			err = f.root.Rename(displacedPath, path.Join(path.Dir(displacedPath), name.String()))
		}
	}
	return err
}
