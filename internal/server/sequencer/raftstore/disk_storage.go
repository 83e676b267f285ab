package raftstore

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
)

// The scrub reads the whole store, slowly, so that damage in old history is
// found before another member needs it.
const (
	scrubStepBytes    = 1 << 20
	scrubStepInterval = time.Second
	scrubPassInterval = time.Hour
)

// DiskStorage is the production Storage. Get and Scan are safe for concurrent
// use, without the mutex of the Node's owner.
type DiskStorage struct {
	directory       directory
	openedDirectory fs.FileInfo
	logger          *slog.Logger
	flushSeconds    prometheus.Histogram
	image           LogImage // until LoadLog
	log             *diskLog // belongs to the goroutine that writes records
	// lastGeneration belongs to the goroutine that runs tasks.
	lastGeneration uint64
	// stores holds the open stores, as keys.
	stores         sync.Map
	isFileCheckDue atomic.Bool

	recordsQueued, tasksQueued chan struct{}
	failed                     chan struct{}

	mutex         sync.Mutex
	current       *diskStore
	records       []queuedRecord
	tasks         []task
	completions   []func()
	truncateIndex uint64
	failure       error
}

// Run performs the disk operations until ctx ends or one fails. After each it
// calls notify, which must take the owner's mutex and call Node.Process.
func (s *DiskStorage) Run(ctx context.Context, notify func()) error {
	var group sync.WaitGroup
	group.Go(func() { runOnSignal(ctx, s, s.recordsQueued, func() error { return s.writeRecords(notify) }) })
	group.Go(func() { runOnSignal(ctx, s, s.tasksQueued, func() error { return s.runTasks(notify) }) })
	ticker := time.NewTicker(disk.FileCheckInterval)
	defer ticker.Stop()
	group.Go(func() { runOnSignal(ctx, s, ticker.C, s.requestFileCheck) })
	timer := time.NewTimer(scrubStepInterval)
	defer timer.Stop()
	var scrubKey []byte
	runOnSignal(ctx, s, timer.C, func() (err error) {
		if scrubKey, err = s.scrubRows(scrubKey); scrubKey == nil {
			timer.Reset(scrubPassInterval)
		} else {
			timer.Reset(scrubStepInterval)
		}
		return err
	})
	group.Wait()
	return s.getFailure()
}

func runOnSignal[T any](ctx context.Context, s *DiskStorage, signals <-chan T, work func() error) {
	for s.getFailure() == nil {
		select {
		case <-ctx.Done():
			return
		case <-s.failed:
		case <-signals:
			s.recordFailure(work())
		}
	}
}

func (s *DiskStorage) requestFileCheck() error {
	s.isFileCheckDue.Store(true)
	wakeup.Notify(s.recordsQueued)
	return nil
}

// writeRecords flushes, as one frame, whatever arrived during the previous flush.
func (s *DiskStorage) writeRecords(notify func()) error {
	if s.isFileCheckDue.Swap(false) {
		if err := s.startFileCheck(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	records, truncateIndex := s.records, s.truncateIndex
	s.records = nil
	s.mutex.Unlock()
	if len(records) == 0 {
		return nil
	}
	start := time.Now()
	if err := s.log.writeFrame(records); err != nil {
		return err
	}
	s.flushSeconds.Observe(time.Since(start).Seconds())
	s.mutex.Lock()
	for _, queued := range records {
		s.completions = append(s.completions, queued.done)
	}
	s.mutex.Unlock()
	notify()
	if files := s.log.detachFiles(truncateIndex); len(files) > 0 {
		s.RunTask(func() error { return s.directory.deleteLogFiles(files) }, nil)
	}
	return nil
}

func (s *DiskStorage) runTasks(notify func()) error {
	s.mutex.Lock()
	tasks := s.tasks
	s.tasks = nil
	s.mutex.Unlock()
	for _, queued := range tasks {
		if err := queued.work(); err != nil {
			return err
		}
		if queued.done != nil {
			s.mutex.Lock()
			s.completions = append(s.completions, queued.done)
			s.mutex.Unlock()
			notify()
		}
	}
	return nil
}

// scrubRows reads one step from key start on, and returns the next key, or nil at the end.
func (s *DiskStorage) scrubRows(start []byte) (next []byte, err error) {
	byteCount := 0
	err = s.Scan(start, nil, func(key, value []byte) bool {
		if byteCount >= scrubStepBytes {
			next = slices.Clone(key)
		}
		byteCount += len(key) + len(value) + RowOverheadBytes
		return next == nil
	})
	return next, err
}

// recordFailure stops the storage at the first error that is not nil.
func (s *DiskStorage) recordFailure(err error) {
	if err == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		// The marker precedes the error, which ends the process.
		s.failure = errors.Join(err, s.writeMarker(err))
		close(s.failed)
	}
}

func (s *DiskStorage) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// Close releases the files, after Run has returned and the Node is no longer used.
func (s *DiskStorage) Close() (err error) {
	s.mutex.Lock()
	s.current = nil
	s.mutex.Unlock()
	for opened := range s.stores.Range {
		err = errors.Join(err, opened.(*diskStore).close())
	}
	if s.log != nil && s.log.file != nil {
		err = errors.Join(err, s.log.close())
	}
	s.log = nil
	return err
}

// readStore runs read on the current store, which stays open until read returns.
func (s *DiskStorage) readStore(read func(*diskStore) error) error {
	s.mutex.Lock()
	current := s.current
	if current == nil {
		s.mutex.Unlock()
		return errors.New("the sequencer's storage is closed")
	}
	current.readers.Add(1)
	s.mutex.Unlock()
	defer current.readers.Done()
	return read(current)
}

// Get implements Reader.
func (s *DiskStorage) Get(key []byte) (value []byte, found bool, err error) {
	err = s.readStore(func(current *diskStore) error {
		value, found, err = current.Get(key)
		return err
	})
	return value, found, err
}

// Scan implements Reader.
func (s *DiskStorage) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.readStore(func(current *diskStore) error { return current.Scan(start, end, visit) })
}

func (s *DiskStorage) LoadLog() LogImage {
	image := s.image
	s.image = LogImage{}
	return image
}

func (s *DiskStorage) AppendRecord(record *LogRecord, done func()) {
	s.mutex.Lock()
	s.records = append(s.records, queuedRecord{record, done})
	s.mutex.Unlock()
	wakeup.Notify(s.recordsQueued)
}

func (s *DiskStorage) TruncateLog(index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.truncateIndex = index
}

func (s *DiskStorage) RunTask(work func() error, done func()) {
	s.mutex.Lock()
	s.tasks = append(s.tasks, task{work, done})
	s.mutex.Unlock()
	wakeup.Notify(s.tasksQueued)
}

func (s *DiskStorage) TakeCompletions() ([]func(), error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	completions := s.completions
	s.completions = nil
	return completions, s.failure
}

func (s *DiskStorage) GetStore() Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

func (s *DiskStorage) CreateStore() (Store, error) {
	s.lastGeneration++
	created, err := s.openStore(s.lastGeneration)
	if err != nil {
		return nil, err
	}
	return created, s.directory.sync()
}

func (s *DiskStorage) SwitchStore(next Store) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = next.(*diskStore)
}
