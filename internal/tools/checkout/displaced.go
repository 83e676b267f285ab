package checkout

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A file that has left the tree can still be written: by an open(2) that had already
// resolved its path, or through any descriptor where the system cannot report writers.
// So a sync keeps it in displacedDirectory, and a later one deletes it if it is
// closed and unchanged. See journal/concurrent-edits.md.
const (
	displacedDirectory = localfs.StateDirectory + "/displaced"
	// displacedGracePeriod exceeds the time for which a thread can stall inside open(2).
	displacedGracePeriod = 10 * time.Second
	// maxDisplacedPathBytes keeps a name, with its base64 path, within 255 bytes.
	maxDisplacedPathBytes = 120
	// base64Marker cannot occur in the percent-encoded paths of format version 1.
	base64Marker = ","
)

// inspectDisplacedFile returns the file that has just moved from the tree to currentPath, and
// the reason to move it back, which is "" if it has the state expected and no known writer.
func (r *syncRun) inspectDisplacedFile(currentPath string, expected fileState) (found localFile, blockReason string, err error) {
	hasWriter := false
	if info, err := r.root.Lstat(currentPath); err == nil && info.Mode().IsRegular() {
		hasWriter, _ = localfs.IsOpenForWriting(r.root, currentPath) // the sweep covers a file for which this fails
	}
	found, err = inspectFile(r.root, currentPath, &record{})
	if hasWriter {
		blockReason = reasonOpenForWriting
	} else if found.fileState != expected {
		blockReason = reasonConcurrentEdit
	}
	return found, blockReason, err
}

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

// createDisplacedPath returns a new path that records the time, the expected content and the end of path.
func (r *syncRun) createDisplacedPath(path string, expected fileState) (string, error) {
	r.displacedCount.Add(1)
	directory := fmt.Sprintf("%s/%d", displacedDirectory, time.Now().Unix())
	name := displacedName{hex.EncodeToString(expected.sha256[:]), rand.Text(), path}
	return directory + "/" + name.String(), localfs.CreateDirectories(r.root, directory)
}

// retireFile disposes of the former file of path, which is at currentPath and had the state expected.
func (r *syncRun) retireFile(path, currentPath string, expected fileState) error {
	if !expected.isRegular() {
		return r.root.Remove(currentPath)
	}
	displacedPath, err := r.createDisplacedPath(path, expected)
	if err != nil {
		return err
	}
	return r.root.Rename(currentPath, displacedPath)
}
