package logstore

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxOpenFiles descriptors cover about 110 GiB of log files.
const maxOpenFiles = 1024

// sharedFile is a log file that is open for reading. The cache and each user hold a reference.
type sharedFile struct {
	vfs.File
	referenceCount atomic.Int32
}

func (f *sharedFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		f.Close()
	}
}

// descriptorCache keeps log files open between reads. The files of one tree are spread
// over the whole history, so without it nearly every read would open one.
type descriptorCache struct {
	mutex sync.Mutex
	files *simplelru.LRU[fileID, *sharedFile]
}

func newDescriptorCache(capacity int) *descriptorCache {
	files, _ := simplelru.NewLRU(capacity, func(_ fileID, file *sharedFile) { file.release() }) // fails only for a capacity below 1
	return &descriptorCache{files: files}
}

// acquireFile returns an open file, which the caller must release.
func (c *descriptorCache) acquireFile(id fileID, open func() (vfs.File, error)) (*sharedFile, error) {
	c.mutex.Lock()
	file, isCached := c.files.Get(id)
	if isCached {
		file.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if isCached {
		return file, nil
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	file = &sharedFile{File: opened}
	file.referenceCount.Store(2)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(id) // another reader may have opened it too, and Add would not release that one
	c.files.Add(id, file)
	return file, nil
}

// dropFile makes the next read open the file by its name again.
func (c *descriptorCache) dropFile(id fileID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(id)
}

func (c *descriptorCache) dropAllFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Purge()
}
