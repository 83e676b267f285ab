package mount

import (
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// readLog appends to checkout.ReadLogPath.
type readLog struct {
	root *os.Root
	file *os.File
	// loggedVersions has the last version of each path in file and in pending, by the path's hash.
	loggedVersions map[uint64]uint64
	pending        []byte
}

// recordPath logs path. During a command, a save may rename the log at any time, and then may not see path in it.
func (l *readLog) recordPath(path string, version uint64, isCommandRunning bool) error {
	for {
		l.addPath(path, version)
		if err := l.flush(); err != nil || !isCommandRunning || !l.detectRotation() {
			return err
		}
	}
}

func (l *readLog) addPath(path string, version uint64) {
	if l.loggedVersions == nil {
		l.loggedVersions = map[uint64]uint64{}
	}
	hash := xxhash.Sum64String(path)
	if logged, isLogged := l.loggedVersions[hash]; !isLogged || logged != version {
		l.loggedVersions[hash] = version
		l.pending = checkout.AppendRead(l.pending, path, version)
	}
}

func (l *readLog) flush() (err error) {
	if len(l.pending) == 0 {
		return nil
	}
	if l.file == nil {
		l.file, err = l.root.OpenFile(checkout.ReadLogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	}
	if err == nil {
		var count int
		count, err = l.file.Write(l.pending)
		l.pending = l.pending[count:]
	}
	if err != nil {
		return fmt.Errorf("record the files that were read: %w", err)
	}
	return nil
}

// detectRotation starts a new log if a save has taken the file.
func (l *readLog) detectRotation() bool {
	if l.file == nil || localfs.HasPath(l.root, checkout.ReadLogPath) {
		return false
	}
	l.file.Close()
	l.file, l.loggedVersions = nil, nil
	return true
}
