package checkout

import (
	"crypto/rand"
	"fmt"
	"net/url"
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
	maxEncodedPathBytes  = 160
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

// createDisplacedPath returns a new path that records the time, the expected content and the end of path.
func (r *syncRun) createDisplacedPath(path string, expected fileState) (string, error) {
	r.displacedCount.Add(1)
	for len(url.PathEscape(path)) > maxEncodedPathBytes {
		path = path[(len(path)+3)/4:]
	}
	directory := fmt.Sprintf("%s/%d", displacedDirectory, time.Now().Unix())
	return fmt.Sprintf("%s/%x-%s-%s", directory, expected.sha256[:], rand.Text(), url.PathEscape(path)), r.root.MkdirAll(directory, 0o777)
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
