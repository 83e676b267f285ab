package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// view is the backing directory on top of the lazy files. It makes no request, and fails with missingListingError instead.
type view struct {
	root    *os.Root
	overlay *checkout.Overlay
	tree    *storedtree.Tree
	// overlayError is set while overlay may be older than the backing directory.
	overlayError error
	// umask and owner make a lazy file look like the local one that a claim creates.
	umask uint32
	owner fuse.Owner
}

// missingListingError asks the caller to list directory, and to try again.
type missingListingError struct {
	tree      *storedtree.Tree
	directory string
}

func (e *missingListingError) Error() string {
	return "the listing of " + e.directory + " is not cached"
}

func (e *missingListingError) loadListing(ctx context.Context) error {
	_, err := e.tree.ListDirectory(ctx, e.directory)
	return newRemoteError(err)
}

// overlayError says that the state did not open after a command had changed the tree. Only local files are known.
type overlayError struct{ remoteError }

func (e overlayError) Unwrap() error { return e.remoteError }

// object is what a view has at a path: a local file, a lazy one, or nothing.
type object struct {
	info  fs.FileInfo
	entry *client.DirectoryEntry
}

func (o object) isAbsent() bool { return o.info == nil && o.entry == nil }

func (o object) isDirectory() bool {
	return o.info != nil && o.info.IsDir() || o.entry != nil && (o.entry.IsDirectory || o.entry.Mode == client.ModeSubmodule)
}

// isLazyFile includes submodules.
func (o object) isLazyFile() bool { return o.entry != nil && !o.entry.IsDirectory }

// isStatePath reports whether commands change path without telling the kernel.
func isStatePath(path string) bool { return strings.HasPrefix(path, localfs.StateDirectory+"/") }

// isProtectedPath reports whether path is the state directory, or a file in it that only commands may change.
// Other names stay free, for an editor's temporary files.
func isProtectedPath(path string) bool {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, localfs.StateDirectory+"/"), "/")
	return path == localfs.StateDirectory || isLockPath(path) || isStatePath(path) && checkout.IsStateFileName(name)
}

func isLockPath(path string) bool {
	return path == mountlock.WriteLockPath || path == mountlock.ReadLockPath
}

func getRootName(path string) string {
	if path == "" {
		return "."
	}
	return path
}

// ignoreAbsence also accepts a file in place of a directory.
func ignoreAbsence(err error) error {
	if localfs.IsAbsent(err) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

func (v *view) findObject(path string) (object, error) {
	if path == "" {
		info, err := v.root.Lstat(".")
		return object{info: info}, err
	}
	directory, err := v.openDirectory(localfs.GetParentPath(path))
	if err != nil {
		return object{}, err
	}
	defer directory.close()
	return directory.findObject(path)
}

// viewDirectory finds the children of one directory.
type viewDirectory struct {
	*view
	path string
	// local is nil if the backing directory lacks it.
	local *os.Root
}

func (v *view) openDirectory(path string) (viewDirectory, error) {
	if path == "" {
		return viewDirectory{v, path, v.root}, nil
	}
	local, err := v.root.OpenRoot(path + "/.")
	return viewDirectory{v, path, local}, ignoreAbsence(err)
}

func (d viewDirectory) close() {
	if d.local != nil && d.path != "" {
		d.local.Close()
	}
}

func (d viewDirectory) getListing() (storedtree.Listing, error) {
	if isStatePath(d.path + "/") {
		return nil, nil
	} else if d.overlayError != nil || d.overlay.ClaimedDirectories[d.path] {
		return nil, d.overlayError
	}
	listing, isCached := d.tree.GetCachedListing(d.path)
	if !isCached {
		return nil, &missingListingError{d.tree, d.path}
	}
	return listing, nil
}

func (d viewDirectory) findObject(childPath string) (object, error) {
	name := path.Base(childPath)
	if isLockPath(childPath) {
		return object{entry: &client.DirectoryEntry{Entry: client.Entry{Path: childPath, Mode: client.ModeFile}}}, nil
	}
	if d.local != nil {
		if info, err := d.local.Lstat(name); !localfs.IsAbsent(err) {
			return object{info: info}, err
		}
	}
	// Every command looks for a state directory in each directory above it, also without the cluster.
	if name == localfs.StateDirectory {
		return object{}, nil
	}
	listing, err := d.getListing()
	if entry := listing.FindChild(childPath); d.overlay.IsLazy(entry) {
		return object{entry: entry}, nil
	}
	return object{}, err
}

// listNames returns the sorted names of the directory's children, without the state directory.
func (d viewDirectory) listNames() (names []string, _ error) {
	listing, err := d.getListing()
	if err == nil && d.local != nil {
		names, err = localfs.ListNames(d.local)
	}
	if d.path == "" {
		names = slices.DeleteFunc(names, func(name string) bool { return name == localfs.StateDirectory })
	}
	for index := range listing {
		if d.overlay.IsLazy(&listing[index]) {
			names = append(names, path.Base(listing[index].Path))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (v *view) listNames(path string) ([]string, error) {
	directory, err := v.openDirectory(path)
	if err != nil {
		return nil, err
	}
	defer directory.close()
	return directory.listNames()
}

var lazyFileModes = map[client.Mode]uint32{
	client.ModeFile: syscall.S_IFREG | 0o666, client.ModeExecutable: syscall.S_IFREG | 0o777, client.ModeSubmodule: syscall.S_IFDIR | 0o777,
}

func (v *view) fillAttributes(attributes *fuse.Attr, current *node, found object) {
	lastSyncTime := v.overlay.SyncTimes.FindModificationTime(v.overlay.Position)
	switch {
	case found.info != nil:
		attributes.FromStat(found.info.Sys().(*syscall.Stat_t))
		// A sync adds lazy files without touching the backing directory.
		if found.isDirectory() && attributes.ChangeTime().Before(lastSyncTime) {
			attributes.SetTimes(nil, &lastSyncTime, &lastSyncTime)
		}
	case found.isDirectory():
		*attributes = fuse.Attr{Mode: lazyFileModes[client.ModeSubmodule] &^ v.umask, Owner: v.owner}
		attributes.SetTimes(&lastSyncTime, &lastSyncTime, &lastSyncTime)
	default:
		*attributes = fuse.Attr{Mode: lazyFileModes[found.entry.Mode] &^ v.umask, Owner: v.owner, Size: found.entry.Size, Nlink: 1}
		if attributes.Blocks = (attributes.Size + 511) / 512; found.entry.Mode == client.ModeSymlink {
			attributes.Mode = syscall.S_IFLNK | 0o777
		}
		modificationTime := v.overlay.SyncTimes.FindModificationTime(found.entry.Version)
		attributes.SetTimes(&modificationTime, &modificationTime, &modificationTime)
	}
	// One link tells find(1) that the number of subdirectories is unknown.
	if attributes.Ino = current.number; current.directory != nil {
		attributes.Nlink = 1
		attributes.Mode &^= current.directory.deniedPermissions
	}
}
