package checkout

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func (f *raceFixture) listDisplacedFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.root.Name(), displacedDirectory, "*", "*"))
	require.NoError(f.t, err)
	return paths
}

func (f *raceFixture) sweepAfter(delay time.Duration) {
	require.NoError(f.t, f.sweepDisplacedFiles(time.Now().Add(delay), func() bool { return true }))
}

// displaceAndOpenFile stands for an open(2) that resolved racedPath before the replacement, and returned after it.
func (f *raceFixture) displaceAndOpenFile() *os.File {
	blockReason, err := f.replaceFile(f.cursor, racedPath, f.update.replacement)
	require.NoError(f.t, err)
	require.Empty(f.t, blockReason)
	require.Len(f.t, f.listDisplacedFiles(), 1)
	file, err := os.OpenFile(f.listDisplacedFiles()[0], os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	return file
}

func TestLateWriteToADisplacedFileIsPreserved(t *testing.T) {
	f := newRaceFixture(t)
	file := f.displaceAndOpenFile()
	f.sweepAfter(24 * time.Hour)
	f.requireContents("new")

	_, err := file.WriteString(" late")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	f.sweepAfter(24 * time.Hour)
	f.requireContents("new", "old late")
	require.Equal(t, racedPath, f.listWarnings()[0].Path)
}

func TestClosedDisplacedFileIsDeletedAfterTheGracePeriod(t *testing.T) {
	f := newRaceFixture(t)
	startTime := time.Now()
	require.NoError(t, f.displaceAndOpenFile().Close())
	require.NoError(t, f.sweepDisplacedFiles(startTime.Add(displacedGracePeriod), func() bool { return true }))
	require.Len(t, f.listDisplacedFiles(), 1)

	f.sweepAfter(2 * displacedGracePeriod)
	directories, err := f.listDirectory(displacedDirectory)
	require.NoError(t, err)
	require.Empty(t, directories)
	f.requireContents("new")
}

func TestOpenInodesIncludeADisplacedFileUntilItIsClosed(t *testing.T) {
	file := newRaceFixture(t).displaceAndOpenFile()
	info, err := file.Stat()
	require.NoError(t, err)
	inodes, err := localfs.ListOpenInodes()
	require.NoError(t, err)
	require.Contains(t, inodes, localfs.GetInode(info))

	require.NoError(t, file.Close())
	inodes, err = localfs.ListOpenInodes()
	require.NoError(t, err)
	require.NotContains(t, inodes, localfs.GetInode(info))
}

// displaceAndMapFile returns a writable mapping of the displaced file, which has no open descriptor.
func (f *raceFixture) displaceAndMapFile() []byte {
	require.NoError(f.t, f.displaceAndOpenFile().Close())
	file, err := os.OpenFile(f.listDisplacedFiles()[0], os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, len("old"), syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(f.t, err)
	return mapping
}

func TestOpenInodesIncludeAMappingWhoseDescriptorIsClosed(t *testing.T) {
	f := newRaceFixture(t)
	mapping := f.displaceAndMapFile()
	info, err := os.Stat(f.listDisplacedFiles()[0])
	require.NoError(t, err)

	inodes, err := localfs.ListOpenInodes()
	require.NoError(t, syscall.Munmap(mapping))
	require.NoError(t, err)
	require.Contains(t, inodes, localfs.GetInode(info))
}

func (f *raceFixture) displaceFiles(count int) {
	longPath := strings.Repeat("directory \xff/", 200) + "file"
	for range count {
		f.writeContent("old")
		require.NoError(f.t, f.retireFile(longPath, racedPath, f.update.base.fileState))
	}
}

func TestSweepStopsWhenItHasDoneItsShare(t *testing.T) {
	f := newRaceFixture(t)
	f.displaceFiles(10 * workerCount)
	require.NoError(t, f.sweepDisplacedFiles(time.Now().Add(time.Hour), func() bool { return f.sweptCount.Load() < workerCount }))
	require.GreaterOrEqual(t, len(f.listDisplacedFiles()), 8*workerCount)
	require.LessOrEqual(t, len(f.listDisplacedFiles()), 9*workerCount)
}

func TestSyncSweepsAsManyFilesAsItDisplacesDespiteOpenOnes(t *testing.T) {
	const openCount, closedCount = 3 * minSweptFiles, 5 * minSweptFiles
	f := newRaceFixture(t)
	f.displaceFiles(openCount + closedCount)
	for _, path := range f.listDisplacedFiles()[:openCount] {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
	}
	f.displacedCount.Store(closedCount - minSweptFiles)
	require.NoError(t, f.sweepDuring(time.Now().Add(time.Hour), func() error { return nil }))
	require.Len(t, f.listDisplacedFiles(), openCount)
	require.Empty(t, f.listWarnings())
}
