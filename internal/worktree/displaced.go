package worktree

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/localfs"
)

// A file that has left the tree can still be written: by an open(2) that had already
// resolved its path, or through any descriptor where the system cannot report writers.
// So a sync keeps it in displacedDirectory, and a later one deletes it if it is
// closed and unchanged. See journal/concurrent-edits.md.
const (
	displacedDirectory = localfs.StateDirectory + "/displaced"
	// displacedGracePeriod exceeds the time for which a thread can stall inside open(2).
	displacedGracePeriod = 10 * time.Second
	// A sync inspects this many displaced files, and two for each that it adds.
	// Its cost thus follows its own size, and a backlog shrinks.
	minSweptFiles       = 256
	maxEncodedPathBytes = 160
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

// sweepDisplacedFiles inspects the oldest of the files whose grace period had ended at now.
func (r *syncRun) sweepDisplacedFiles(ctx context.Context, now time.Time) error {
	directories, err := r.listDirectory(displacedDirectory, -1)
	listOpenInodes := sync.OnceValues(localfs.ListOpenInodes)
	remainingCount := minSweptFiles + 2*int(r.displacedCount.Load())
	for _, directory := range directories {
		seconds, parseErr := strconv.ParseInt(directory, 10, 64)
		// seconds is rounded down. The distance is absolute, so that a clock that was set back keeps nothing for ever.
		if parseErr != nil || now.Sub(time.Unix(seconds+1, 0)).Abs() <= displacedGracePeriod {
			continue
		}
		directory = displacedDirectory + "/" + directory
		names, err := r.listDirectory(directory, remainingCount)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(workerCount)
		for _, name := range names {
			group.Go(func() error { return r.sweepDisplacedFile(directory, name, listOpenInodes) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		removeEmptyDirectory(r.root, directory)
		if remainingCount -= len(names); remainingCount == 0 || ctx.Err() != nil {
			break
		}
	}
	return err
}

// listDirectory returns at most limit names, or all if limit is negative, sorted.
func (r *syncRun) listDirectory(path string, limit int) ([]string, error) {
	directory, err := r.root.Open(path)
	if localfs.IsAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(limit)
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

func (r *syncRun) sweepDisplacedFile(directory, name string, listOpenInodes func() (map[uint64]bool, error)) error {
	fields, displacedPath := strings.SplitN(name, "-", 3), directory+"/"+name
	if len(fields) != 3 || len(fields[0]) != hex.EncodedLen(sha256.Size) {
		return nil
	}
	path, _ := url.PathUnescape(fields[2])
	preservedPath := preservedDirectory + "/" + fields[1]
	// Writers are checked before the content: one that closes in between has then left its edit.
	mayHaveWriter, err := localfs.IsOpenForWriting(r.root, displacedPath)
	var openInodes map[uint64]bool
	if errors.Is(err, localfs.ErrOtherOwner) {
		return r.preserveFile(path, displacedPath, preservedPath, reasonOtherOwner)
	} else if errors.Is(err, errors.ErrUnsupported) {
		openInodes, err = listOpenInodes()
	}
	if err != nil {
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	}
	found, err := inspectFile(r.root, displacedPath, &record{})
	switch {
	case err != nil:
		return err
	case hex.EncodeToString(found.sha256[:]) != fields[0]:
		return r.preserveFile(path, displacedPath, preservedPath, reasonLateWrite)
	case mayHaveWriter || openInodes[localfs.GetInode(found.info)]:
		return nil
	}
	return r.root.Remove(displacedPath)
}
