package displaced

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const treePath = "file"

// fixture has the content "old" at treePath.
type fixture struct {
	*Files
	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	require.NoError(t, root.Mkdir(localfs.StateDirectory, 0o777))
	f := &fixture{New(root), t}
	f.writeContent("old")
	return f
}

func (f *fixture) writeContent(content string) {
	require.NoError(f.t, f.root.WriteFile(treePath, []byte(content), 0o666))
}

func (f *fixture) listWarnings() []Warning {
	warnings, err := f.ListUnreportedFiles()
	require.NoError(f.t, err)
	return warnings
}

// requirePreserved compares the preserved files, each of which must have a warning.
func (f *fixture) requirePreserved(expected ...string) {
	f.t.Helper()
	paths, err := fs.Glob(f.root.FS(), preservedDirectory+"/*")
	require.NoError(f.t, err)
	var actual []string
	for _, path := range paths {
		content, err := f.root.ReadFile(path)
		require.NoError(f.t, err)
		actual = append(actual, string(content))
	}
	require.Equal(f.t, expected, actual)
	require.Len(f.t, f.listWarnings(), len(paths))
}

func (f *fixture) listDisplacedFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.root.Name(), displacedDirectory, "*", "*"))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) sweepAfter(delay time.Duration) {
	require.NoError(f.t, f.sweepDisplacedFiles(time.Now().Add(delay), func() bool { return true }))
}

// displaceAndOpenFile stands for an open(2) that resolved treePath before the replacement, and returned after it.
func (f *fixture) displaceAndOpenFile() *os.File {
	require.NoError(f.t, f.RetireFile(treePath, treePath, sha256.Sum256([]byte("old"))))
	require.Len(f.t, f.listDisplacedFiles(), 1)
	file, err := os.OpenFile(f.listDisplacedFiles()[0], os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	return file
}

func TestLateWriteToADisplacedFileIsPreserved(t *testing.T) {
	f := newFixture(t)
	file := f.displaceAndOpenFile()
	f.sweepAfter(24 * time.Hour)
	f.requirePreserved()

	_, err := file.WriteString(" late")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	f.sweepAfter(24 * time.Hour)
	f.requirePreserved("old late")
	require.Equal(t, treePath, f.listWarnings()[0].Path)
}

func TestClosedDisplacedFileIsDeletedAfterTheGracePeriod(t *testing.T) {
	f := newFixture(t)
	startTime := time.Now()
	require.NoError(t, f.displaceAndOpenFile().Close())
	require.NoError(t, f.sweepDisplacedFiles(startTime.Add(displacedGracePeriod), func() bool { return true }))
	require.Len(t, f.listDisplacedFiles(), 1)

	f.sweepAfter(2 * displacedGracePeriod)
	directories, err := f.listDirectory(displacedDirectory)
	require.NoError(t, err)
	require.Empty(t, directories)
	f.requirePreserved()
}

func TestOpenInodesIncludeADisplacedFileUntilItIsClosed(t *testing.T) {
	file := newFixture(t).displaceAndOpenFile()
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
func (f *fixture) displaceAndMapFile() []byte {
	require.NoError(f.t, f.displaceAndOpenFile().Close())
	file, err := os.OpenFile(f.listDisplacedFiles()[0], os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, len("old"), syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(f.t, err)
	return mapping
}

func TestOpenInodesIncludeAMappingWhoseDescriptorIsClosed(t *testing.T) {
	f := newFixture(t)
	mapping := f.displaceAndMapFile()
	info, err := os.Stat(f.listDisplacedFiles()[0])
	require.NoError(t, err)

	inodes, err := localfs.ListOpenInodes()
	require.NoError(t, syscall.Munmap(mapping))
	require.NoError(t, err)
	require.Contains(t, inodes, localfs.GetInode(info))
}

func (f *fixture) displaceFiles(count int) {
	longPath := strings.Repeat("directory \xff/", 200) + "file"
	for range count {
		f.writeContent("old")
		require.NoError(f.t, f.RetireFile(longPath, treePath, sha256.Sum256([]byte("old"))))
	}
}

func TestSweepStopsWhenItHasDoneItsShare(t *testing.T) {
	f := newFixture(t)
	f.displaceFiles(10 * workerCount)
	require.NoError(t, f.sweepDisplacedFiles(time.Now().Add(time.Hour), func() bool { return f.sweptCount.Load() < workerCount }))
	require.GreaterOrEqual(t, len(f.listDisplacedFiles()), 8*workerCount)
	require.LessOrEqual(t, len(f.listDisplacedFiles()), 9*workerCount)
}

func TestSyncSweepsAsManyFilesAsItDisplacesDespiteOpenOnes(t *testing.T) {
	const openCount, closedCount = 3 * minSweptFiles, 5 * minSweptFiles
	f := newFixture(t)
	f.displaceFiles(openCount + closedCount)
	for _, path := range f.listDisplacedFiles()[:openCount] {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
	}
	f.displacedCount.Store(closedCount - minSweptFiles)
	require.NoError(t, f.SweepDuring(time.Now().Add(time.Hour), func() error { return nil }))
	require.Len(t, f.listDisplacedFiles(), openCount)
	require.Empty(t, f.listWarnings())
}
