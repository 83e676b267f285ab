package checkout

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// minSweptFiles is what a sync sweeps beyond the number of files that it displaces.
// Its cost thus follows its own size, and a backlog shrinks.
const minSweptFiles = workerCount

// errFileKept says that a displaced file stays for a later sweep.
var errFileKept = errors.New("the file is still open")

type inodeLister = func() (map[uint64]bool, error)

type sweeper = func(directory, name string, listOpenInodes inodeLister) error

// SweepDisplacedFiles disposes of every displaced file whose grace period has ended, so that stale content does not wait for the next sync.
func (c *Checkout) SweepDisplacedFiles() error {
	run, now := syncRun{Checkout: c}, time.Now()
	return errors.Join(run.sweepOlderFiles(retainedDirectory, now, 0, continueAlways, run.preserveIfModified),
		run.sweepDisplacedFiles(now, continueAlways), c.prunePreservedFiles(now))
}

// sweepDuring sweeps while action runs, because a deletion can take a millisecond, and then until the sync has done its share.
func (r *syncRun) sweepDuring(now time.Time, action func() error) error {
	var isDone atomic.Bool
	var sweeper errgroup.Group
	sweeper.Go(func() error {
		return r.sweepDisplacedFiles(now, func() bool {
			return !isDone.Load() || r.sweptCount.Load() < r.displacedCount.Load()+minSweptFiles
		})
	})
	err := action()
	if isDone.Store(true); err != nil {
		r.displacedCount.Store(-minSweptFiles) // a failed or interrupted sync owes nothing
	}
	return errors.Join(err, sweeper.Wait())
}

// sweepDisplacedFiles inspects the files whose grace period had ended at now, oldest first, while shouldContinue.
func (r *syncRun) sweepDisplacedFiles(now time.Time, shouldContinue func() bool) error {
	defer r.referenceProbe.Close()
	return errors.Join(r.sweepOlderFiles(displacedDirectory, now, displacedGracePeriod, shouldContinue, r.sweepDisplacedFile),
		r.sweepOlderFiles(retainedDirectory, now, uneditedRetention+retainedInterval, continueAlways, r.sweepExpiredFile))
}

func continueAlways() bool { return true }

// sweepOlderFiles calls sweepFile in the subdirectories of parent whose names are times more than minAge from now.
func (r *syncRun) sweepOlderFiles(parent string, now time.Time, minAge time.Duration, shouldContinue func() bool, sweepFile sweeper) error {
	directories, err := r.listDirectory(parent)
	listOpenInodes := sync.OnceValues(localfs.ListOpenInodes)
	for _, directory := range directories {
		seconds, parseErr := strconv.ParseInt(directory.Name(), 10, 64)
		// seconds is rounded down. The distance is absolute, so that a clock that was set back keeps nothing for ever.
		isExpired := parseErr == nil && now.Sub(time.Unix(seconds+1, 0)).Abs() > minAge
		if err == nil && isExpired && shouldContinue() {
			path := parent + "/" + directory.Name()
			err = r.sweepDirectory(path, shouldContinue, func(name string) error { return sweepFile(path, name, listOpenInodes) })
		}
		if errors.Is(err, fs.ErrPermission) {
			err = nil // the directory is from another user's sync, and waits for that user's next sweep
		}
	}
	return err
}

// listDirectory returns the sorted entries of path, which may be absent.
func (c *Checkout) listDirectory(path string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(c.root.FS(), path)
	if localfs.IsAbsent(err) {
		return nil, nil
	}
	return entries, err
}

func (r *syncRun) sweepDirectory(path string, shouldContinue func() bool, sweepFile func(name string) error) error {
	defer removeEmptyDirectory(r.root, path)
	directory, err := r.root.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	for err == nil && shouldContinue() {
		var names []string
		names, err = directory.Readdirnames(workerCount)
		var group errgroup.Group
		for _, name := range names {
			group.Go(func() error {
				// Open files do not count, or a few old ones would use up every sync's share.
				if err := sweepFile(name); !errors.Is(err, errFileKept) {
					r.sweptCount.Add(1)
					return err
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *syncRun) sweepDisplacedFile(directory, name string, listOpenInodes inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	displacedPath := directory + "/" + name
	// Writers are checked before the content: one that closes in between has then left its edit.
	switch hasWriter, err := localfs.IsOpenForWriting(r.root, displacedPath); {
	case errors.Is(err, localfs.ErrOtherOwner):
		return r.preserveFile(parsed.path, displacedPath, preservedDirectory+"/"+parsed.id+"-"+parsed.expectedSHA256, reasonOtherOwner)
	case errors.Is(err, errors.ErrUnsupported) || r.lacksLeases:
		return r.sweepWithoutLease(displacedPath, parsed, listOpenInodes)
	case err != nil:
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	default:
		return r.disposeOfFile(displacedPath, parsed, hasWriter)
	}
}

// disposeOfFile preserves the file at currentPath if it lacks the content in name, and otherwise deletes it unless mayHaveWriter.
func (r *syncRun) disposeOfFile(currentPath string, name displacedName, mayHaveWriter bool) error {
	switch found, err := inspectFile(r.root, currentPath, &record{}); {
	case err != nil:
		return err
	case hex.EncodeToString(found.sha256[:]) != name.expectedSHA256:
		return r.preserveFile(name.path, currentPath, preservedDirectory+"/"+name.id, reasonLateWrite)
	case mayHaveWriter:
		return errFileKept
	}
	return r.root.Remove(currentPath)
}
