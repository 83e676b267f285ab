package logstore

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// adviceRecorder lists the log files whose descriptor was asked for, as dropCachedPages does.
type adviceRecorder struct {
	vfs.FS
	mutex sync.Mutex
	paths []string
}

type advisedFile struct {
	vfs.File
	recorder *adviceRecorder
	path     string
}

func (r *adviceRecorder) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return advisedFile{file, r, path}, nil
}

func (f advisedFile) Fd() uintptr {
	f.recorder.mutex.Lock()
	defer f.recorder.mutex.Unlock()
	f.recorder.paths = append(f.recorder.paths, f.path)
	return f.File.Fd()
}

func TestOnlyTheNewestFilesStayInThePageCache(t *testing.T) {
	const fileCount, cachedFileCount, bodyBytes = 8, 3, 10_000
	recorder := &adviceRecorder{FS: vfs.Default}
	s := startStore(t, Options{
		FS: recorder, Directory: t.TempDir(), FileBytes: bodyBytes, CachedBytes: cachedFileCount*bodyBytes + bodyBytes/2, ScrubPause: time.Hour,
	})
	var entries []Entry
	for sequence := range uint64(fileCount) {
		entries = append(entries, makeEntry(1, sequence+1, bodyBytes))
		s.appendAndWait(entries[sequence])
	}
	s.requireEntries(entries...)
	require.NoError(t, s.stop())
	var expected []string
	for _, file := range s.files[:fileCount-cachedFileCount] {
		expected = append(expected, s.getFilePath(file.fileID))
	}
	require.Equal(t, expected, recorder.paths)
}
