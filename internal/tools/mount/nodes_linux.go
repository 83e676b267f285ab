package mount

import (
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// maxAbsentNames bounds the negative entries that the kernel may cache for one directory.
const maxAbsentNames = 256

// node is an inode that the kernel holds. A file that a command replaces gets a new node, so its readers keep the old content.
type node struct {
	// number is the inode number that programs see.
	id, number, lookupCount uint64
	// parent is nil for the root, and for a node that has left the tree.
	parent *node
	name   string
	// entry is set for a lazy file, and backingInode for a local one.
	entry        *client.Entry
	backingInode uint64
	// position is the last one at which entry was known to be the stored file.
	position uint64
	// isOutdated means that a command has replaced or deleted the file.
	isOutdated bool
	// reads is nil until the file is opened for reading.
	reads *nodeReads
	// directory is set for a directory.
	directory *directoryNode
	handles   []*fileHandle
	// removedFile is an O_PATH descriptor of a local file that has left the tree. A request that found it earlier may still open it.
	removedFile *os.File
}

type directoryNode struct {
	children map[string]*node
	// absentNames are the negative entries that the kernel may have cached.
	absentNames map[string]bool
	// wasLocal means that the backing directory had it at the last revalidation.
	wasLocal bool
	// deniedPermissions are the owner's bits that a program has cleared. Only the kernel enforces
	// them, and the backing directory keeps them, because a claim has to create files in it.
	deniedPermissions uint32
}

// setMode returns the mode for the backing directory.
func (d *directoryNode) setMode(mode uint32) uint32 {
	d.deniedPermissions = syscall.S_IRWXU &^ mode
	return mode | syscall.S_IRWXU
}

// getPath fails with ESTALE if n or a directory above it has left the tree. The kernel then looks up the path again.
func (n *node) getPath() (string, error) {
	if n.id == fuse.FUSE_ROOT_ID {
		return "", nil
	} else if n.parent == nil {
		return "", syscall.ESTALE
	}
	return n.parent.getChildPath(n.name)
}

func (n *node) getChildPath(name string) (string, error) {
	path, err := n.getPath()
	if err != nil {
		return "", err
	}
	return localfs.JoinPath(path, name), nil
}

// matchesObject reports whether the kernel's cache of n is valid for found.
func (n *node) matchesObject(found object) bool {
	switch {
	case found.isAbsent() || found.isDirectory() || n.directory != nil:
		return n.directory != nil && found.isDirectory()
	case found.info != nil:
		return n.backingInode == localfs.GetInode(found.info)
	}
	return n.entry != nil && n.entry.Version == found.entry.Version
}

// getOpenFile returns any descriptor of the local file of n, or nil.
func (n *node) getOpenFile() *os.File {
	for _, handle := range n.handles {
		if handle.file != nil {
			return handle.file
		}
	}
	return n.removedFile
}

// detach accepts the nil node.
func (n *node) detach() {
	if n != nil && n.parent != nil {
		delete(n.parent.directory.children, n.name)
		n.parent = nil
	}
}

// attach replaces any child of parent with that name. It accepts the nil node.
func (n *node) attach(parent *node, name string) {
	if n == nil {
		return
	}
	n.detach()
	parent.directory.children[name].detach()
	delete(parent.directory.absentNames, name)
	n.parent, n.name, parent.directory.children[name] = parent, name, n
}

// addAbsentName reports whether the kernel may cache that name is absent.
func (d *directoryNode) addAbsentName(name string) bool {
	if len(d.absentNames) < maxAbsentNames {
		d.rememberAbsentName(name)
	}
	return d.absentNames[name]
}

func (d *directoryNode) rememberAbsentName(name string) {
	if d.absentNames == nil {
		d.absentNames = map[string]bool{}
	}
	d.absentNames[name] = true
}

// nodeTable holds the nodes by ID. IDs are never reused.
type nodeTable struct {
	nodes  map[uint64]*node
	lastID uint64
	// directoryCount leaves out the root.
	directoryCount int
	inodeNumbers
}

func newNodeTable() nodeTable {
	root := &node{id: fuse.FUSE_ROOT_ID, number: fuse.FUSE_ROOT_ID, directory: &directoryNode{children: map[string]*node{}}}
	numbers := inodeNumbers{map[childKey]evictedNode{}, map[uint64]bool{}}
	return nodeTable{nodes: map[uint64]*node{root.id: root}, lastID: root.id, inodeNumbers: numbers}
}

func (t *nodeTable) addNode(parent *node, name string, found object, position uint64) *node {
	t.lastID++
	added := &node{id: t.lastID, position: position}
	switch {
	case found.isDirectory():
		added.directory = &directoryNode{children: map[string]*node{}}
		t.directoryCount++
	case found.info != nil:
		added.backingInode = localfs.GetInode(found.info)
	default:
		added.entry = &found.entry.Entry
	}
	added.attach(parent, name)
	t.assignNumber(added)
	t.nodes[added.id] = added
	return added
}

// findNode returns nil if the kernel does not hold path.
func (t *nodeTable) findNode(path string) *node {
	current := t.nodes[fuse.FUSE_ROOT_ID]
	if path == "" {
		return current
	}
	for name := range strings.SplitSeq(path, "/") {
		if current == nil || current.directory == nil {
			return nil
		}
		current = current.directory.children[name]
	}
	return current
}

func (t *nodeTable) listDirectoryPaths() []string {
	var paths []string
	for pending := []*node{t.nodes[fuse.FUSE_ROOT_ID]}; len(pending) > 0; pending = pending[1:] {
		if path, err := pending[0].getPath(); err == nil && !isStatePath(path+"/") {
			paths = append(paths, path)
		}
		for _, child := range pending[0].directory.children {
			if child.directory != nil {
				pending = append(pending, child)
			}
		}
	}
	return paths
}

func (t *nodeTable) forgetNode(id, lookupCount uint64) {
	if forgotten := t.nodes[id]; forgotten != nil && id != fuse.FUSE_ROOT_ID {
		if forgotten.lookupCount -= lookupCount; forgotten.lookupCount == 0 {
			t.rememberNumber(forgotten)
			forgotten.detach()
			forgotten.removedFile.Close()
			if delete(t.nodes, id); forgotten.directory != nil {
				t.directoryCount--
			}
		}
	}
}
