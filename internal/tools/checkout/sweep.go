package checkout

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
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

// SweepDisplacedFiles disposes of every displaced file whose grace period has ended, so that stale content does not wait for the next sync.
func (c *Checkout) SweepDisplacedFiles() error {
	run, now := syncRun{Checkout: c}, time.Now()
	return errors.Join(run.sweepDisplacedFiles(now, func() bool { return true }), c.prunePreservedFiles(now))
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
	directories, err := r.listDirectory(displacedDirectory)
	listOpenInodes := sync.OnceValues(localfs.ListOpenInodes)
	for _, directory := range directories {
		seconds, parseErr := strconv.ParseInt(directory.Name(), 10, 64)
		// seconds is rounded down. The distance is absolute, so that a clock that was set back keeps nothing for ever.
		isExpired := parseErr == nil && now.Sub(time.Unix(seconds+1, 0)).Abs() > displacedGracePeriod
		if err == nil && isExpired && shouldContinue() {
			err = r.sweepDirectory(displacedDirectory+"/"+directory.Name(), shouldContinue, listOpenInodes)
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

func (r *syncRun) sweepDirectory(path string, shouldContinue func() bool, listOpenInodes inodeLister) error {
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
				if err := r.sweepDisplacedFile(path, name, listOpenInodes); !errors.Is(err, errFileKept) {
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
	path, displacedPath, preservedPath := parsed.path, directory+"/"+name, preservedDirectory+"/"+parsed.id
	// Writers are checked before the content: one that closes in between has then left its edit.
	mayHaveWriter, err := localfs.IsOpenForWriting(r.root, displacedPath)
	hasInvisibleReference := false
	if errors.Is(err, localfs.ErrOtherOwner) {
		return r.preserveFile(path, displacedPath, preservedPath+"-"+parsed.expectedSHA256, reasonOtherOwner)
	} else if errors.Is(err, errors.ErrUnsupported) {
		mayHaveWriter, hasInvisibleReference, err = r.findReferences(displacedPath, listOpenInodes)
	}
	if hasInvisibleReference {
		return r.preserveFile(path, displacedPath, preservedPath, reasonInvisibleProcess)
	} else if errors.Is(err, localfs.ErrProbeUnavailable) {
		return errFileKept
	} else if err != nil {
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	}
	found, err := inspectFile(r.root, displacedPath, &record{})
	switch {
	case err != nil:
		return err
	case hex.EncodeToString(found.sha256[:]) != parsed.expectedSHA256:
		return r.preserveFile(path, displacedPath, preservedPath, reasonLateWrite)
	case mayHaveWriter:
		return errFileKept
	}
	return r.root.Remove(displacedPath)
}

// findReferences is for a file system whose leases do not show every writer.
func (r *syncRun) findReferences(displacedPath string, listOpenInodes inodeLister) (isVisible, isInvisible bool, _ error) {
	openInodes, listErr := listOpenInodes()
	info, err := r.root.Lstat(displacedPath)
	if err := cmp.Or(listErr, err); err != nil || openInodes[localfs.GetInode(info)] {
		return true, false, err
	}
	// The name is a time before 1970, so a later sweep visits the directory if this one is killed.
	scratchPath := fmt.Sprintf("%s/-%d", displacedDirectory, rand.Int64N(1<<48))
	isInvisible, err = r.referenceProbe.IsReferenced(r.root, displacedPath, scratchPath)
	return false, isInvisible, err
}
