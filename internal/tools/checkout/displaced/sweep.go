package displaced

import (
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

// workerCount bounds the files that are swept in parallel.
const workerCount = 16

const (
	reasonLateWrite        = "a process wrote to the old file after a sync had replaced or deleted it"
	reasonOtherOwner       = "the old file belongs to another user, who may still have it open"
	reasonInvisibleProcess = "an unknown process still had the old file open or mapped, and may write to it"
)

// errFileKept says that a displaced file stays for a later sweep.
var errFileKept = errors.New("the file is still open")

type inodeLister = func() (map[uint64]bool, error)

type sweeper = func(directory, name string, listOpenInodes inodeLister) error

// SweepAll disposes of every displaced file whose grace period has ended, so that stale content does not wait for the next sync.
func (f *Files) SweepAll() error {
	now := time.Now()
	return errors.Join(f.sweepOlderFiles(retainedDirectory, now, 0, continueAlways, f.preserveIfModified),
		f.sweepDisplacedFiles(now, continueAlways), f.PrunePreservedFiles(now))
}

// SweepDuring sweeps while action runs, because a deletion can take a millisecond, and then until the sync has done its share.
func (f *Files) SweepDuring(now time.Time, action func() error) error {
	var isDone atomic.Bool
	var sweeper errgroup.Group
	sweeper.Go(func() error {
		return f.sweepDisplacedFiles(now, func() bool {
			return !isDone.Load() || f.sweptCount.Load() < f.displacedCount.Load()+minSweptFiles
		})
	})
	err := action()
	if isDone.Store(true); err != nil {
		f.displacedCount.Store(-minSweptFiles) // a failed or interrupted sync owes nothing
	}
	return errors.Join(err, sweeper.Wait())
}

// sweepDisplacedFiles inspects the files whose grace period had ended at now, oldest first, while shouldContinue.
func (f *Files) sweepDisplacedFiles(now time.Time, shouldContinue func() bool) error {
	defer f.referenceProbe.Close()
	return errors.Join(f.sweepOlderFiles(displacedDirectory, now, displacedGracePeriod, shouldContinue, f.sweepDisplacedFile),
		f.sweepOlderFiles(retainedDirectory, now, uneditedRetention+retainedInterval, continueAlways, f.sweepExpiredFile))
}

func continueAlways() bool { return true }

// sweepOlderFiles calls sweepFile in the subdirectories of parent whose names are times more than minAge from now.
func (f *Files) sweepOlderFiles(parent string, now time.Time, minAge time.Duration, shouldContinue func() bool, sweepFile sweeper) error {
	directories, err := f.listDirectory(parent)
	listOpenInodes := sync.OnceValues(localfs.ListOpenInodes)
	for _, directory := range directories {
		seconds, parseErr := strconv.ParseInt(directory.Name(), 10, 64)
		// seconds is rounded down. The distance is absolute, so that a clock that was set back keeps nothing for ever.
		isExpired := parseErr == nil && now.Sub(time.Unix(seconds+1, 0)).Abs() > minAge
		if err == nil && isExpired && shouldContinue() {
			path := parent + "/" + directory.Name()
			err = f.sweepDirectory(path, shouldContinue, func(name string) error { return sweepFile(path, name, listOpenInodes) })
		}
		if errors.Is(err, fs.ErrPermission) {
			err = nil // the directory is from another user's sync, and waits for that user's next sweep
		}
	}
	return err
}

// listDirectory returns the sorted entries of path, which may be absent.
func (f *Files) listDirectory(path string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.root.FS(), path)
	if localfs.IsAbsent(err) {
		return nil, nil
	}
	return entries, err
}

func (f *Files) sweepDirectory(path string, shouldContinue func() bool, sweepFile func(name string) error) error {
	defer func() { _ = localfs.RemoveDirectory(f.root, path) }() // it stays if it is not empty
	directory, err := f.root.Open(path)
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
					f.sweptCount.Add(1)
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

func (f *Files) sweepDisplacedFile(directory, name string, listOpenInodes inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	displacedPath := directory + "/" + name
	// Writers are checked before the content: one that closes in between has then left its edit.
	switch hasWriter, err := localfs.IsOpenForWriting(f.root, displacedPath); {
	case errors.Is(err, localfs.ErrOtherOwner):
		return f.PreserveFile(parsed.path, displacedPath, parsed.id+"-"+parsed.expectedSHA256, reasonOtherOwner)
	case errors.Is(err, errors.ErrUnsupported) || f.lacksLeases:
		return f.sweepWithoutLease(displacedPath, parsed, listOpenInodes)
	case err != nil:
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	default:
		return f.disposeOfFile(displacedPath, parsed, hasWriter)
	}
}

// disposeOfFile preserves the file at currentPath if it lacks the content in name, and otherwise deletes it unless mayHaveWriter.
func (f *Files) disposeOfFile(currentPath string, name displacedName, mayHaveWriter bool) error {
	switch actualSHA256, err := f.hashFile(currentPath); {
	case err != nil:
		return err
	case actualSHA256 != name.expectedSHA256:
		return f.PreserveFile(name.path, currentPath, name.id, reasonLateWrite)
	case mayHaveWriter:
		return errFileKept
	}
	return f.root.Remove(currentPath)
}
