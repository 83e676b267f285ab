package mount

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// cacheTimeout is in effect unlimited: every change passes through the kernel, or is followed by a notification.
const cacheTimeout = 365 * 24 * time.Hour

// fileSystem answers the kernel's requests. Only a kill ends a wait, because few programs retry a file operation after EINTR.
type fileSystem struct {
	fuse.RawFileSystem
	ctx        context.Context
	connection *storedtree.Connection
	options    Options
	server     *fuse.Server
	backing    *os.File

	// commandLock is held by a command from its start to its end. No request of a program takes it.
	// namespaceLock is held by one step of a command, or by one request that claims a path or changes a directory.
	// It guards local, and is not held while its holder waits for the cluster.
	commandLock, namespaceLock chan struct{}
	// local is nil during a step, and after an error.
	local *checkout.Checkout

	// mutex guards the other fields. It is never held during a request to the cluster or a notification.
	mutex sync.Mutex
	view
	nodeTable
	// handles holds a *fileHandle, a *directoryHandle or a *commandHandle for each open file.
	handles      map[uint64]any
	lastHandleID uint64
	reads        readLog
	// isClaiming means that lazy files may be turning into local ones.
	isClaiming bool

	// command and step are nil unless they are running. lastStep is the latest value of step.
	command        *commandHandle
	step, lastStep *treeStep
	// preparedTree is the target of a running sync, or nil.
	preparedTree *storedtree.Tree
	// notifications have not been sent yet.
	notifications []notification
	staleReads    map[string][]*staleRead
	retainedNodes map[*node]bool
	// staleOpens holds, by thread, each open that has just failed with ESTALE.
	staleOpens map[uint32]staleOpen
}

func newFileSystem(ctx context.Context, backing *os.File, connection *storedtree.Connection, options Options) (*fileSystem, error) {
	root, err := os.OpenRoot(localfs.GetDescriptorPath(backing))
	if err != nil {
		return nil, err
	}
	umask := syscall.Umask(0o077)
	syscall.Umask(umask)
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), ctx: ctx, connection: connection, options: options, backing: backing,
		commandLock: make(chan struct{}, 1), namespaceLock: make(chan struct{}, 1), nodeTable: newNodeTable(), handles: map[uint64]any{},
		staleReads: map[string][]*staleRead{}, staleOpens: map[uint32]staleOpen{}, retainedNodes: map[*node]bool{},
		view: view{root: root, umask: uint32(umask), owner: *fuse.CurrentOwner()}, reads: readLog{root: root},
	}
	if err := f.openCheckout(); err != nil {
		return nil, err
	}
	f.loadListings(f.tree)
	return f, nil
}

// Init implements fuse.RawFileSystem, as do the other exported methods.
func (f *fileSystem) Init(server *fuse.Server) { f.server = server }

// remoteError is a failure of the cluster or of the state. It gives EIO, whatever errno it wraps.
type remoteError struct{ error }

// newRemoteError leaves nil and deferredread.ErrPending as they are.
func newRemoteError(err error) error {
	if err == nil || errors.Is(err, deferredread.ErrPending) {
		return err
	}
	return remoteError{err}
}

// convertStateError is newRemoteError, but lets a program see that the disk is full.
func convertStateError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return newRemoteError(err)
}

func (f *fileSystem) convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return fuse.Status(errno)
	}
	if remote, isRemote := errors.AsType[remoteError](err); isRemote {
		err = checkout.AdviseSync(remote.error)
	}
	f.options.ReportError(err)
	return fuse.EIO
}

func (f *fileSystem) addHandle(handle any) uint64 {
	f.lastHandleID++
	f.handles[f.lastHandleID] = handle
	return f.lastHandleID
}

func (f *fileSystem) getHandle(id uint64) any {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.handles[id]
}

func getCacheTimeout(path string) time.Duration {
	if isStatePath(path) {
		return 0
	}
	return cacheTimeout
}

// fillEntry gives the kernel one more reference to the node of found, which is the child name of parent at path.
func (f *fileSystem) fillEntry(out *fuse.EntryOut, parent *node, name, path string, found object) {
	child := parent.directory.children[name]
	if child == nil || !f.reconcileNode(child, path, found) {
		child = f.addNode(parent, name, found, f.overlay.Position)
	}
	child.lookupCount++
	out.NodeId = child.id
	f.fillAttributes(&out.Attr, child, found)
	out.SetEntryTimeout(getCacheTimeout(path))
	out.SetAttrTimeout(getCacheTimeout(path))
}

func (f *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if len(name) > change.MaxComponentBytes {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	return f.convertError(f.runRequest(header.Pid, func() error {
		parent := f.nodes[header.NodeId]
		path, err := parent.getChildPath(name)
		if err != nil {
			return syscall.ENOENT
		} else if err := f.checkStep(header.Pid, path); err != nil {
			return err
		}
		found, err := f.findObject(path)
		if cached := parent.directory.children[name]; err == nil && cached != nil && found.isAbsent() {
			f.retireNode(cached, path)
		}
		switch {
		case err != nil:
			return err
		case !found.isAbsent():
			f.fillEntry(out, parent, name, path, found)
		case isStatePath(path) || !parent.directory.addAbsentName(name):
			return syscall.ENOENT
		default:
			*out = fuse.EntryOut{}
			out.SetEntryTimeout(cacheTimeout)
		}
		return nil
	}))
}

func (f *fileSystem) Forget(id, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.retainNode(f.nodes[id])
	f.forgetNode(id, lookupCount)
}

// findNodeObject fails with ESTALE for a local file that is closed and has been replaced.
func (f *fileSystem) findNodeObject(current *node) (found object, err error) {
	if current.entry != nil {
		return object{entry: &client.DirectoryEntry{Entry: *current.entry}}, nil
	}
	if file := current.getOpenFile(); file != nil {
		found.info, err = file.Stat()
		return found, err
	}
	path, err := current.getPath()
	if err == nil {
		found.info, err = f.root.Lstat(getRootName(path))
	}
	if current.directory != nil && !found.isDirectory() && (ignoreAbsence(err) == nil || errors.Is(err, syscall.ESTALE)) {
		return object{entry: &client.DirectoryEntry{IsDirectory: true}}, nil
	} else if ignoreAbsence(err) == nil && !current.matchesObject(found) {
		err = syscall.ESTALE
	}
	return found, err
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.convertError(f.runRequest(in.Pid, func() error {
		current := f.nodes[in.NodeId]
		found, err := f.findNodeObject(current)
		if err != nil {
			return err
		}
		f.fillAttributes(&out.Attr, current, found)
		path, err := current.getPath()
		if out.SetTimeout(getCacheTimeout(path)); err != nil && found.info == nil {
			out.Nlink = 0
		}
		return nil
	}))
}

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	var status syscall.Statfs_t
	err := syscall.Fstatfs(int(f.backing.Fd()), &status)
	out.FromStatfsT(&status)
	return f.convertError(err)
}

// directoryHandle has the names from the last read at offset 0.
type directoryHandle struct{ names []string }

func (f *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	out.Fh = f.addHandle(new(directoryHandle))
	return fuse.OK
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.handles, in.Fh)
}

// ReadDirPlus is the only way in which the kernel lists a directory, because go-fuse does not enable READDIRPLUS_AUTO.
func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.convertError(f.runRequest(in.Pid, func() error {
		parent, handle := f.nodes[in.NodeId], f.handles[in.Fh].(*directoryHandle)
		path, err := parent.getPath()
		if err != nil {
			return syscall.ENOENT
		} else if err := f.checkStep(in.Pid, path); err != nil {
			return err
		}
		directory, err := f.openDirectory(path)
		if err != nil {
			return err
		}
		defer directory.close()
		if in.Offset == 0 || handle.names == nil {
			names, err := directory.listNames()
			if err != nil {
				return err
			}
			handle.names = append([]string{".", ".."}, names...)
		}
		return f.addEntries(out, in, directory, handle.names)
	}))
}

// maxEntryOverheadBytes is the size of fuse_direntplus without its name, and the most padding.
const maxEntryOverheadBytes = int(unsafe.Sizeof(fuse.EntryOut{})) + 24 + 7

// addEntries checks the space first, because fillEntry assumes that the kernel gets the entry.
func (f *fileSystem) addEntries(out *fuse.DirEntryList, in *fuse.ReadIn, directory viewDirectory, names []string) error {
	parent := f.nodes[in.NodeId]
	for index := int(in.Offset); uint(index) < uint(len(names)); index++ {
		name := names[index]
		path, entry := localfs.JoinPath(directory.path, name), fuse.DirEntry{Name: name, Off: uint64(index + 1)}
		if len(out.Bytes())+maxEntryOverheadBytes+len(name) > int(in.Size) {
			break
		} else if name == "." || name == ".." {
			entry.Mode, entry.Ino = syscall.S_IFDIR, parent.number
			out.AddDirLookupEntry(entry)
			continue
		}
		found, err := directory.findObject(path)
		if err != nil && len(out.Bytes()) > 0 {
			return nil // the next request starts with this name
		} else if err != nil {
			return err
		} else if !found.isAbsent() {
			var lookup fuse.EntryOut
			f.fillEntry(&lookup, parent, name, path, found)
			entry.Mode, entry.Ino = lookup.Mode, lookup.Ino
			*out.AddDirLookupEntry(entry) = lookup
		}
	}
	return nil
}

func (f *fileSystem) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	path, err := f.getNodePath(in.NodeId)
	if err == nil {
		err = localfs.FlushPaths(f.root, []string{getRootName(path)})
	}
	return f.convertError(err)
}

func (f *fileSystem) getNodePath(id uint64) (string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[id].getPath()
}
