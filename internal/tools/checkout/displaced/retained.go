package displaced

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
func (f *Files) createRetainedPath(name displacedName, info fs.FileInfo) (string, error) {
	directory := fmt.Sprintf("%s/%d", retainedDirectory, time.Now().Truncate(retainedInterval).Unix())
	suffix := formatModificationTime(info)
	name.id = rand.Text()[len(suffix):] + suffix // the name must not grow
	return directory + "/" + name.String(), localfs.CreateDirectories(f.root, directory)
}

// sweepWithoutLease is for a file system whose leases do not show every writer.
func (f *Files) sweepWithoutLease(displacedPath string, name displacedName, listOpenInodes inodeLister) error {
	openInodes, listErr := listOpenInodes()
	info, err := f.root.Lstat(displacedPath)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	// The content is read after info, so any later write changes the recorded time.
	if err := f.disposeOfFile(displacedPath, name, true); !errors.Is(err, errFileKept) || openInodes[localfs.GetInode(info)] {
		return err
	}
	retainedPath, err := f.createRetainedPath(name, info)
	if err != nil {
		return err
	}
	// The name is a time before 1970, so a later sweep visits the directory if this one is killed.
	scratchPath := fmt.Sprintf("%s/-%d", displacedDirectory, mathrand.Int64N(1<<48))
	// The probe reports a reference only once, so a kill after it must leave the file retained.
	switch isReferenced, err := f.referenceProbe.IsReferenced(f.root, displacedPath, scratchPath, retainedPath); {
	case errors.Is(err, localfs.ErrProbeUnavailable):
		return errFileKept
	case errors.Is(err, errors.ErrUnsupported):
		return f.root.Rename(displacedPath, retainedPath)
	case err != nil:
		return fmt.Errorf("check whether %s is open: %w", displacedPath, err)
	case isReferenced:
		return f.PreserveFile(name.path, retainedPath, name.id, reasonInvisibleProcess)
	}
	return f.disposeOfFile(retainedPath, name, false)
}

// sweepExpiredFile keeps a retained file only if a visible process has it open, or the reference probe may have found one.
func (f *Files) sweepExpiredFile(directory, name string, listOpenInodes inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	// Where the probe works, a file stays retained only if a kill lost the probe's result.
	if isSupported, err := localfs.SupportsReferenceProbe(f.root); err != nil {
		return err
	} else if isSupported {
		return f.PreserveFile(parsed.path, directory+"/"+name, parsed.id, reasonInvisibleProcess)
	}
	openInodes, listErr := listOpenInodes()
	info, err := f.root.Lstat(directory + "/" + name)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	return f.disposeOfFile(directory+"/"+name, parsed, openInodes[localfs.GetInode(info)])
}

// preserveIfModified reads a retained file only if its modification time has changed.
func (f *Files) preserveIfModified(directory, name string, _ inodeLister) error {
	parsed, ok := parseDisplacedName(name)
	if !ok {
		return errFileKept
	}
	if info, err := f.root.Lstat(directory + "/" + name); err != nil || strings.HasSuffix(parsed.id, formatModificationTime(info)) {
		return cmp.Or(err, errFileKept)
	}
	return f.disposeOfFile(directory+"/"+name, parsed, true)
}
