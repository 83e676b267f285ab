package disk

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/civet-labs/cutlog/internal/platform/stderr"
)

// PebbleLogger implements pebble.Logger.
type PebbleLogger struct{ Logger *slog.Logger }

// Infof logs at the debug level.
func (l PebbleLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug(fmt.Sprintf(format, arguments...))
}

// Errorf logs at the error level.
func (l PebbleLogger) Errorf(format string, arguments ...any) {
	l.Logger.Error("Pebble reports an error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it after a failed write, possibly on a
// goroutine of net/http, which would recover a panic.
func (l PebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	stderr.Output.Flush()
	os.Exit(1)
}

// pebbleRetryDelay follows each failed flush or compaction, which Pebble repeats at once and without limit.
const pebbleRetryDelay = 100 * time.Millisecond

// NewBackgroundErrorHandler returns a pebble.EventListener.BackgroundError that passes the file system's errors to handle.
// Pebble may hold its mutex during that call.
func NewBackgroundErrorHandler(logger *slog.Logger, handle func(error)) func(error) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	return func(err error) {
		logLimiter.Do(func() { PebbleLogger{logger}.Errorf("background error: %s", err) })
		if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
			handle(err)
			time.Sleep(pebbleRetryDelay)
		}
	}
}

// DatabaseFiles checks the files of an open Pebble database, whose descriptors hide a deletion.
type DatabaseFiles struct {
	FS           vfs.FS
	Directory    string
	manifestPath atomic.Pointer[string]
}

// RecordManifest is the database's pebble.EventListener.ManifestCreated.
func (f *DatabaseFiles) RecordManifest(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		f.manifestPath.Store(&info.Path)
	}
}

// listMinSizes returns the minimum size of each path that database needs.
func (f *DatabaseFiles) listMinSizes(database *pebble.DB) (map[string]int64, error) {
	sizes := map[string]int64{f.FS.PathJoin(f.Directory, "LOCK"): 0}
	if path := f.manifestPath.Load(); path != nil {
		sizes[*path] = 0
	}
	levels, err := database.SSTables()
	for _, table := range slices.Concat(levels...) {
		sizes[f.FS.PathJoin(f.Directory, table.BackingSSTNum.String()+".sst")] = int64(table.Size)
	}
	return sizes, err
}

// CheckFiles returns ErrFileLost if the directory lacks the manifest or a table of database.
func (f *DatabaseFiles) CheckFiles(database *pebble.DB) error {
	sizes, err := f.listMinSizes(database)
	for path, size := range sizes {
		if _, lossError := CheckFile(f.FS, path, size); errors.Is(lossError, ErrFileLost) {
			// A compaction may have deleted it since the first listing.
			currentSizes, err := f.listMinSizes(database)
			if _, isNeeded := currentSizes[path]; isNeeded || err != nil {
				return cmp.Or(err, lossError)
			}
		}
	}
	return err
}
