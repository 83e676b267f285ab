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
	// isLogged holds the hashes of the paths in file and in pending.
	isLogged map[uint64]struct{}
	pending  []byte
}

// recordPath logs path. During a command, a save may rename the log at any time, and then may not see path in it.
func (l *readLog) recordPath(path string, isCommandRunning bool) error {
	for {
		l.addPath(path)
		if err := l.flush(); err != nil || !isCommandRunning || !l.detectRotation() {
			return err
		}
	}
}

func (l *readLog) addPath(path string) {
	if l.isLogged == nil {
		l.isLogged = map[uint64]struct{}{}
	}
	hash := xxhash.Sum64String(path)
	if _, isLogged := l.isLogged[hash]; !isLogged {
		l.isLogged[hash] = struct{}{}
		l.pending = append(append(l.pending, path...), 0)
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
	l.file, l.isLogged = nil, nil
	return true
}
