package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// A program may read a file, and replace it after a sync has brought another version. If the read or the write overlapped
// that command, the mount returns the path's base to the one that was read, so the other version is merged and not undone.

const (
	// maxReaderThreads bounds the latest readers that a node remembers.
	maxReaderThreads = 16
	// pipelineTimeout is how long after a step one process may write what another has read, as in `sort f >t && mv t f`.
	pipelineTimeout = 10 * time.Second
)

// nodeReads are the reads of a file.
type nodeReads struct {
	base    checkout.Base
	threads []uint32
	// command is the last one during which the file was open.
	command *commandHandle
	// temporaryInode is that of the last file that a thread has created beside this one while it had this one open, as `sed -i` does.
	temporaryInode uint64
}

// staleRead is the nodeReads of a file that step has replaced or deleted.
type staleRead struct {
	base           checkout.Base
	step           *treeStep
	temporaryInode uint64
	// processes have not opened the path since.
	processes                          map[uint32]bool
	overlapsCommand, isReplacementRead bool
}

func (f *fileSystem) getBase(file *node, path string) checkout.Base {
	if file.entry != nil {
		return checkout.GetEntryBase(file.entry)
	}
	return f.overlay.ClaimedFiles[path]
}

// addReader follows each open of path for reading.
func (f *fileSystem) addReader(opened *node, path string, threadID uint32) {
	if opened.reads == nil {
		opened.reads = new(nodeReads)
	}
	reads := opened.reads
	reads.base, reads.command = f.getBase(opened, path), f.command
	reads.threads = slices.DeleteFunc(reads.threads, func(other uint32) bool { return other == threadID })
	reads.threads = append(reads.threads[max(len(reads.threads)+1-maxReaderThreads, 0):], threadID)
	f.forgetStaleReader(path, threadID)
}

// forgetStaleReader says that the thread's process knows the current content of path.
func (f *fileSystem) forgetStaleReader(path string, threadID uint32) {
	for _, stale := range f.staleReads[path] {
		stale.isReplacementRead = true
		delete(stale.processes, getProcessID(threadID))
	}
}

func (f *fileSystem) noteTemporaryFile(created *node, threadID uint32) {
	for _, open := range f.handles {
		if handle, isFile := open.(*fileHandle); isFile && handle.threadID == threadID && handle.node.reads != nil {
			if handle.node.parent == created.parent {
				handle.node.reads.temporaryInode = created.backingInode
			}
		}
	}
}

// markOpenReads is called when a command begins.
func (f *fileSystem) markOpenReads() {
	for _, open := range f.handles {
		if handle, isFile := open.(*fileHandle); isFile && handle.node.reads != nil {
			handle.node.reads.command = f.command
		}
	}
}

// addStaleRead is called when the last step turns out to have replaced the file of outdated at path.
func (f *fileSystem) addStaleRead(outdated *node, path string) {
	if outdated.reads == nil || f.lastStep == nil {
		return
	}
	stale := &staleRead{
		base: outdated.reads.base, step: f.lastStep, temporaryInode: outdated.reads.temporaryInode, processes: map[uint32]bool{},
		overlapsCommand: outdated.reads.command == f.lastStep.command,
	}
	for _, threadID := range outdated.reads.threads {
		stale.processes[getProcessID(threadID)] = true
	}
	delete(stale.processes, 0)
	f.staleReads[path] = append(f.staleReads[path], stale)
}

func (s *staleRead) isRecent() bool {
	return s.step.finishTime.IsZero() || time.Since(s.step.finishTime) < pipelineTimeout
}

// isSourceOf reports whether a write of the process may derive from the outdated content.
func (s *staleRead) isSourceOf(processID uint32) bool {
	overlaps := s.overlapsCommand || s.step.finishTime.IsZero() || s.step.delayedProcesses[processID]
	return overlaps && (s.processes[processID] || !s.isReplacementRead && s.isRecent())
}

// findStaleBase returns the earliest base from which the thread's new content of path may derive. renamed may be nil.
func (f *fileSystem) findStaleBase(path string, threadID uint32, renamed *child) (_ checkout.Base, isStale bool) {
	for _, stale := range f.staleReads[path] {
		processID := getProcessID(threadID)
		isTemporary := renamed != nil && renamed.getNode() != nil && renamed.getNode().backingInode == stale.temporaryInode
		if stale.isSourceOf(processID) || isTemporary && stale.processes[processID] {
			return stale.base, true
		}
	}
	return checkout.Base{}, false
}

// resetStaleBase precedes the replacement of all content at path, by renamed if that is not nil.
// The stored file at path, if there is one, must be claimed.
func (c *namespaceChange) resetStaleBase(path string, renamed *child) error {
	c.mutex.Lock()
	base, isStale := c.findStaleBase(path, c.threadID, renamed)
	c.mutex.Unlock()
	if isStale {
		if err := c.ensureCheckoutIsOpen(); err != nil {
			return err
		} else if err := c.local.ResetBase(path, base); err != nil {
			c.closeCheckout()
			return convertStateError(err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.forgetStaleReader(path, c.threadID); isStale {
		c.overlay.ClaimedFiles[path] = base
	}
	return nil
}

// pruneStaleReads drops the reads that findStaleBase can no longer return.
func (f *fileSystem) pruneStaleReads() {
	for path, reads := range f.staleReads {
		f.staleReads[path] = slices.DeleteFunc(reads, func(stale *staleRead) bool {
			if stale.isRecent() {
				return false
			}
			maps.DeleteFunc(stale.processes, func(processID uint32, _ bool) bool {
				return !stale.isSourceOf(processID) && stale.temporaryInode == 0 || getProcessID(processID) == 0
			})
			return len(stale.processes) == 0
		})
		if len(f.staleReads[path]) == 0 {
			delete(f.staleReads, path)
		}
	}
}

// needsReads reports whether a write may still follow the reads of a node that the kernel evicts.
func (f *fileSystem) needsReads(evicted *node) bool {
	if evicted == nil || evicted.reads == nil || evicted.parent == nil {
		return false
	}
	isRunning := func(threadID uint32) bool { return getProcessID(threadID) != 0 }
	return f.command != nil || evicted.reads.temporaryInode != 0 && slices.ContainsFunc(evicted.reads.threads, isRunning)
}

// retainNode takes a reference to a node that needsReads, so that it outlasts the kernel's.
func (f *fileSystem) retainNode(evicted *node) {
	if f.needsReads(evicted) && !f.retainedNodes[evicted] {
		evicted.lookupCount++
		f.retainedNodes[evicted] = true
	}
}

// releaseNodes is called after a command.
func (f *fileSystem) releaseNodes() {
	for retained := range f.retainedNodes {
		if !f.needsReads(retained) {
			delete(f.retainedNodes, retained)
			f.forgetNode(retained.id, 1)
		}
	}
}
