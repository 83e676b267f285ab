package disk

import (
	"cmp"
	"io/fs"
	"math"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// MinLimitBytes is the smallest disk on which every role works.
	MinLimitBytes = 64 << 20
	// minShareBytes makes a node trim before only the disk's reserve is free, however many nodes share it.
	minShareBytes = 4 * maxReserveBytes
	noLimit       = math.MaxInt64
	// blockBytes is the unit of the block count of stat.
	blockBytes = 512
)

// MeasureDirectory returns the space allocated to path and everything below it. It skips the files that are deleted while it runs.
func MeasureDirectory(path string) int64 { return measurePath(path + "/") }

func measurePath(path string) (byteCount int64) {
	_ = filepath.Walk(path, func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			byteCount += information.Sys().(*syscall.Stat_t).Blocks * blockBytes
		}
		return nil
	})
	return byteCount
}

// BudgetFS is the real file system, with a count of the bytes in one node's directory.
//
// With a limit, it behaves as if that directory were a disk of that size: GetDiskUsage reports it, and a write beyond it fails with ENOSPC.
// Without one, the node's budget is its share of the disk. That only selects when it trims, so it refuses nothing.
type BudgetFS struct {
	vfs.FS
	directory  string
	limitBytes int64
	// countNodes returns how many nodes may share the disk.
	countNodes func() int
	// usedBytes is the last measurement, adjusted by the writes and removals since.
	usedBytes atomic.Int64
}

// NewBudgetFS measures directory. limitBytes is 0 for no limit.
func NewBudgetFS(fs vfs.FS, directory string, limitBytes int64, countNodes func() int) *BudgetFS {
	budget := &BudgetFS{FS: fs, directory: directory, limitBytes: cmp.Or(limitBytes, noLimit), countNodes: countNodes}
	budget.MeasureUsage()
	return budget
}

// MeasureBudget is MeasureSpace within the budget of the BudgetFS that fs wraps. Without one, the budget is the whole disk.
func MeasureBudget(fs vfs.FS, directory string) Space {
	space := MeasureSpace(fs, directory)
	for ; fs != nil; fs = fs.Unwrap() {
		if b, hasBudget := fs.(*BudgetFS); hasBudget && b.limitBytes == noLimit {
			return b.restrictSpace(space, max(space.TotalBytes/uint64(max(b.countNodes(), 1)), minShareBytes))
		}
	}
	return space
}

// restrictSpace keeps the disk's own free space as a bound, because other programs may fill it.
func (b *BudgetFS) restrictSpace(space Space, budgetBytes uint64) Space {
	budgetBytes = min(budgetBytes, space.TotalBytes)
	usedBytes := min(uint64(max(b.usedBytes.Load(), 0)), budgetBytes)
	return Space{FreeBytes: min(space.FreeBytes, budgetBytes-usedBytes), TotalBytes: budgetBytes}
}

// MeasureUsage corrects the count of used bytes for block rounding, overwritten files and other writers. It is for one goroutine.
func (b *BudgetFS) MeasureUsage() {
	countedBytes := b.usedBytes.Load()
	measuredBytes := MeasureDirectory(b.directory)
	// The walk may have seen a concurrent change. In doubt, a write counts twice and a removal not at all.
	b.usedBytes.Add(measuredBytes - min(countedBytes, b.usedBytes.Load()))
}

// GetDiskUsage implements vfs.FS.
func (b *BudgetFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := b.FS.GetDiskUsage(path)
	if b.limitBytes == noLimit {
		return usage, err
	}
	space := b.restrictSpace(Space{usage.AvailBytes, usage.TotalBytes}, uint64(b.limitBytes))
	return vfs.DiskUsage{AvailBytes: space.FreeBytes, TotalBytes: space.TotalBytes, UsedBytes: space.TotalBytes - space.FreeBytes}, err
}

func (b *BudgetFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &chargedFile{File: file, fs: b, name: name, chargedBytes: measurePath(name)}, nil
}

// Create implements vfs.FS.
func (b *BudgetFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	return b.wrapFile(name, file, err)
}

// OpenReadWrite implements vfs.FS.
func (b *BudgetFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(name, category, options...)
	return b.wrapFile(name, file, err)
}

// ReuseForWrite implements vfs.FS.
func (b *BudgetFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.ReuseForWrite(oldName, newName, category)
	return b.wrapFile(newName, file, err)
}

// Remove implements vfs.FS.
func (b *BudgetFS) Remove(name string) error { return b.releasePath(name, b.FS.Remove) }

// RemoveAll implements vfs.FS.
func (b *BudgetFS) RemoveAll(name string) error { return b.releasePath(name, b.FS.RemoveAll) }

func (b *BudgetFS) releasePath(name string, remove func(string) error) error {
	byteCount := measurePath(name)
	err := remove(name)
	if err == nil {
		b.usedBytes.Add(-byteCount)
	}
	return err
}

// Unwrap implements vfs.FS.
func (b *BudgetFS) Unwrap() vfs.FS { return b.FS }

// chargedFile has one writer at a time.
type chargedFile struct {
	vfs.File
	fs   *BudgetFS
	name string
	// offset is the position of the next Write. The first chargedBytes of the file count as used.
	offset, chargedBytes int64
}

func (f *chargedFile) chargeThrough(end int64) error {
	if end <= f.chargedBytes {
		return nil
	}
	if f.fs.usedBytes.Add(end-f.chargedBytes) > f.fs.limitBytes {
		f.fs.usedBytes.Add(f.chargedBytes - end)
		return &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	f.chargedBytes = end
	return nil
}

func (f *chargedFile) Write(data []byte) (int, error) {
	if err := f.chargeThrough(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	count, err := f.File.Write(data)
	f.offset += int64(count)
	return count, err
}

func (f *chargedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.chargeThrough(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *chargedFile) Preallocate(offset, length int64) error {
	if err := f.chargeThrough(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}
