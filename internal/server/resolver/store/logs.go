package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

const logFileSuffix = ".logs"

// logFile implements logtable.File. Lookups and uploads may outlive its name, so it is closed when no pages refer to it.
type logFile struct {
	vfs.File
	id uint64
	// owner is nil if the file was downloaded, and has no name.
	owner *Store
}

func newLogFile(opened vfs.File, id uint64, owner *Store) *logFile {
	file := &logFile{opened, id, owner}
	runtime.AddCleanup(file, func(opened vfs.File) { _ = opened.Close() }, opened) // its pages were flushed
	return file
}

// ReadAt implements io.ReaderAt.
func (f *logFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer runtime.KeepAlive(f)
	return f.File.ReadAt(buffer, offset)
}

// pageLocation is the last frame of a snapshot. Its file ID is 0 if there are no pages.
type pageLocation struct {
	fileID uint64
	pages  *logtable.Pages
}

// Code implements codec.Value.
func (l *pageLocation) Code(c *codec.Coder) {
	codec.Uint(c, &l.fileID)
	codec.Optional(c, &l.pages)
}

func locatePages(pages *logtable.Pages) *pageLocation {
	if pages == nil {
		return new(pageLocation)
	}
	return &pageLocation{pages.File.(*logFile).id, pages}
}

func (s *Store) createLogFile() (logtable.File, error) {
	id := rand.Uint64() | 1
	file, err := s.options.FS.Create(s.getPath(formatName(id, logFileSuffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return newLogFile(file, id, s), disk.SyncDirectory(s.options.FS, s.options.Directory)
}

// readPageLocation reads the last frame of a snapshot, and opens the file that it names.
func (s *Store) readPageLocation(frames *frameReader) (*logtable.Pages, error) {
	var location pageLocation
	data, err := frames.readFrame()
	if err == nil {
		err = codec.Decode(data, &location)
	}
	if err != nil || location.pages == nil {
		return nil, err
	}
	name := formatName(location.fileID, logFileSuffix)
	file, err := s.options.FS.OpenReadWrite(s.getPath(name), vfs.WriteCategoryUnspecified) // creates a missing file
	if err != nil {
		return nil, classifyReadError(name, err)
	}
	location.pages.File = newLogFile(file, location.fileID, s)
	information, err := file.Stat()
	if _, end := location.pages.MeasureFile(); err == nil && uint64(information.Size()) < end {
		err = fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrDamaged, name, information.Size(), end)
	}
	return location.pages, err
}

// EvictLogs moves the idle logs to the disk. It must not run beside WriteSnapshot.
func (s *Store) EvictLogs(logs *logtable.Table) error {
	previous := logs.GetPages()
	err := s.adoptPages(logs)
	if err == nil {
		err = logs.Evict(s.options.LogGenerationLength, s.createLogFile)
	}
	if err != nil || logs.GetPages() != previous {
		err = errors.Join(err, s.removeUnusedLogFiles(logs))
	}
	return err
}

// adoptPages copies pages that were downloaded to a file of the store.
func (s *Store) adoptPages(logs *logtable.Table) error {
	if pages := logs.GetPages(); pages != nil && pages.File.(*logFile).owner != s {
		return logs.MovePages(s.createLogFile)
	}
	return nil
}

// removeUnusedLogFiles keeps the files of logs and of the snapshot.
func (s *Store) removeUnusedLogFiles(logs *logtable.Table) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	isUsed := func(name string, pages *logtable.Pages) bool {
		return name == formatName(locatePages(pages).fileID, logFileSuffix)
	}
	names, err := s.options.FS.List(s.options.Directory)
	for _, name := range names {
		if strings.HasSuffix(name, logFileSuffix) && !isUsed(name, logs.GetPages()) && !isUsed(name, s.snapshotPages) {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(name)))
		}
	}
	return err
}

// downloadPages writes exported pages to a file that loses its name, and so survives the Reset that follows.
func (s *Store) downloadPages(frames *frameReader) (*logtable.Pages, error) {
	path := s.getPath("logs" + temporarySuffix)
	defer func() { _ = s.options.FS.Remove(path) }() // it may not exist, and the next start removes it too
	return logtable.ImportPages(frames.readFrame, func() (logtable.File, error) {
		file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		return newLogFile(file, 0, nil), nil
	})
}
