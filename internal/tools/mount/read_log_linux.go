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
	// heldPaths were read during a command, which may delete the log.
	heldPaths map[string]struct{}
}

// holdPath is addPath during a command.
func (l *readLog) holdPath(path string) {
	if l.heldPaths == nil {
		l.heldPaths = map[string]struct{}{}
	}
	l.heldPaths[path] = struct{}{}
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

// finishCommand starts a new log after a save. The reads during that save belong to the new one.
func (l *readLog) finishCommand() {
	if l.file != nil && !localfs.HasPath(l.root, checkout.ReadLogPath) {
		l.file.Close()
		l.file, l.isLogged = nil, nil
	}
	for path := range l.heldPaths {
		l.addPath(path)
	}
	l.heldPaths = nil
}
