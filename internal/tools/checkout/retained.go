package checkout

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// Nothing shows a writer on another machine, or behind a FUSE daemon. So a displaced file that cannot
// be proven closed stays in retainedDirectory for uneditedRetention, and is preserved if it changes.
const (
	retainedDirectory = localfs.StateDirectory + "/retained"
	// retainedInterval is the time that one subdirectory covers. A sync lists only the expired ones.
	retainedInterval = time.Hour
)

func formatModificationTime(info fs.FileInfo) string {
	return "." + strconv.FormatUint(uint64(info.ModTime().UnixNano()), 36)
}

// createRetainedPath returns a new path that also records the modification time in info.
func (r *syncRun) createRetainedPath(name displacedName, info fs.FileInfo) (string, error) {
	directory := fmt.Sprintf("%s/%d", retainedDirectory, time.Now().Truncate(retainedInterval).Unix())
	suffix := formatModificationTime(info)
	name.id = rand.Text()[len(suffix):] + suffix // the name must not grow
	return directory + "/" + name.String(), localfs.CreateDirectories(r.root, directory)
}

// sweepWithoutLease is for a file system whose leases do not show every writer.
func (r *syncRun) sweepWithoutLease(displacedPath string, name displacedName, listOpenInodes inodeLister) error {
	openInodes, listErr := listOpenInodes()
	info, err := r.root.Lstat(displacedPath)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	// The content is read after info, so any later write changes the recorded time.
	if err := r.disposeOfFile(displacedPath, name, true); !errors.Is(err, errFileKept) || openInodes[localfs.GetInode(info)] {
		return err
	}
	retainedPath, err := r.createRetainedPath(name, info)
	if err != nil {
		return err
	}
	// The name is a time before 1970, so a later sweep visits the directory if this one is killed.
	scratchPath := fmt.Sprintf("%s/-%d", displacedDirectory, mathrand.Int64N(1<<48))
	// The probe reports a reference only once, so a kill after it must leave the file retained.
	switch isReferenced, err := r.referenceProbe.IsReferenced(r.root, displacedPath, scratchPath, retainedPath); {
	case errors.Is(err, localfs.ErrProbeUnavailable):
		return errFileKept
	case errors.Is(err, errors.ErrUnsupported):
		return r.root.Rename(displacedPath, retainedPath)
	case err != nil:
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	case isReferenced:
		return r.preserveFile(name.path, retainedPath, preservedDirectory+"/"+name.id, reasonInvisibleProcess)
	}
	return r.disposeOfFile(retainedPath, name, false)
}

// sweepExpiredFile keeps a retained file only if a visible process has it open, or the reference probe may have found one.
func (r *syncRun) sweepExpiredFile(directory, name string, listOpenInodes inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	// Where the probe works, a file stays retained only if a kill lost the probe's result.
	if isSupported, err := localfs.SupportsReferenceProbe(r.root); err != nil {
		return err
	} else if isSupported {
		return r.preserveFile(parsed.path, directory+"/"+name, preservedDirectory+"/"+parsed.id, reasonInvisibleProcess)
	}
	openInodes, listErr := listOpenInodes()
	info, err := r.root.Lstat(directory + "/" + name)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	return r.disposeOfFile(directory+"/"+name, parsed, openInodes[localfs.GetInode(info)])
}

// preserveIfModified reads a retained file only if its modification time has changed.
func (r *syncRun) preserveIfModified(directory, name string, _ inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	if info, err := r.root.Lstat(directory + "/" + name); err != nil || strings.HasSuffix(parsed.id, formatModificationTime(info)) {
		return cmp.Or(err, errFileKept)
	}
	return r.disposeOfFile(directory+"/"+name, parsed, true)
}
