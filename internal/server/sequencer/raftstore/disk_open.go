package raftstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// damageMarker names the file that tells the next start about damage found while running.
const damageMarker = "DAMAGED"

// readErrorMarker names the file that makes the next start read the whole state.
const readErrorMarker = "READ_ERROR"

// DiskConfig locates a DiskStorage.
type DiskConfig struct {
	// FS is Environment.FS.
	FS vfs.FS
	// Directory belongs to the storage alone, such as DataDirectory/raft.
	Directory string
	// Logger and Metrics are optional.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func newDiskStorage(config DiskConfig) *DiskStorage {
	return &DiskStorage{
		directory:     directory{config.FS, config.Directory},
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		recordsQueued: make(chan struct{}, 1),
		tasksQueued:   make(chan struct{}, 1),
		failed:        make(chan struct{}),
	}
}

// Bootstrap initializes path, which must hold no state, as one of the first
// voters of a new group. Every voter needs the same voters and rows.
func Bootstrap(fileSystem vfs.FS, path string, voters []cluster.NodeID, rows RowSource) error {
	target := directory{fileSystem, path}
	if len(voters) == 0 || slices.Contains(voters, 0) {
		return fmt.Errorf("invalid initial voters %v", voters)
	}
	if recovered, err := target.readLog(); !errors.Is(err, fs.ErrNotExist) && (err != nil || recovered.lastSequence != 0) {
		return errors.Join(fmt.Errorf("%s already holds a sequencer's state", target.path), err)
	}
	// The rename makes the bootstrap atomic.
	s := newDiskStorage(DiskConfig{FS: target.fs, Directory: target.path + ".new"})
	if err := errors.Join(target.fs.RemoveAll(s.directory.path), target.fs.MkdirAll(s.directory.path, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(s.writeFirstState(voters, rows), s.Close()); err != nil {
		return err
	}
	if err := errors.Join(target.fs.RemoveAll(target.path), target.fs.Rename(s.directory.path, target.path)); err != nil {
		return err
	}
	return target.getParent().sync()
}

// RowSource passes rows to write in batches, so that they need not fit in memory. nil has none.
type RowSource func(write func([]protocol.Row) error) error

func (s *DiskStorage) writeFirstState(voters []cluster.NodeID, rows RowSource) error {
	first, err := s.CreateStore()
	if err != nil {
		return err
	}
	if rows != nil {
		if err := rows(func(batch []protocol.Row) error { return WriteRows(first, batch) }); err != nil {
			return err
		}
	}
	record, err := WriteInitialState(first, voters, nil)
	if err != nil {
		return err
	}
	file, err := s.directory.createLogFile(1, 0)
	if err != nil {
		return err
	}
	s.log = &diskLog{directory: s.directory, files: []logFile{{number: 1}}, file: file}
	return s.log.writeFrame([]queuedRecord{{record: record}})
}

// OpenDiskStorage opens or creates the storage. It sets a damaged directory
// aside and starts empty; the start gate then restores the node from its peers.
func OpenDiskStorage(config DiskConfig) (*DiskStorage, error) {
	s := newDiskStorage(config)
	err := s.openAndVerifyFiles()
	if errors.Is(err, errDamaged) {
		if err = errors.Join(s.Close(), s.renameDamagedDirectory(err)); err != nil {
			return nil, err
		}
		s = newDiskStorage(config)
		err = s.openFiles()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.Directory, err), s.Close())
	}
	s.flushSeconds = promauto.With(config.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "cutlog_raft_flush_seconds", Help: "Time to write and flush one frame of the Raft log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
	})
	return s, nil
}

// openAndVerifyFiles treats a read error as damage only if it repeats, so that a transient one costs no state.
func (s *DiskStorage) openAndVerifyFiles() error {
	files := s.directory.fs
	markerPath := files.PathJoin(s.directory.path, readErrorMarker)
	_, markerError := files.Stat(markerPath)
	err := s.openFiles()
	if markerError != nil {
		if disk.IsUnreadableError(err) {
			return errors.Join(err, s.writeMarker(err))
		}
		return err
	}
	if err == nil {
		err = s.current.scanRows(nil, nil, func(_, _ []byte) bool { return true })
	}
	if disk.IsUnreadableError(err) {
		return fmt.Errorf("%w: a read failed again: %w", errDamaged, err)
	} else if err != nil {
		return err
	}
	return files.Remove(markerPath)
}

func (s *DiskStorage) openFiles() (err error) {
	d := s.directory
	if err := errors.Join(d.fs.MkdirAll(d.path, 0o700), d.getParent().sync()); err != nil {
		return err
	}
	if s.openedDirectory, err = d.fs.Stat(d.path); err != nil {
		return err
	}
	if _, err := d.fs.Stat(d.fs.PathJoin(d.path, damageMarker)); err == nil {
		return fmt.Errorf("%w: the previous process found a wrong checksum or a lost frame", errDamaged)
	}
	recovered, err := d.readLog()
	if err != nil {
		return err
	}
	generations, err := d.listNumbers(storePrefix)
	if err != nil {
		return err
	}
	s.image, s.lastGeneration = recovered.image, recovered.image.Generation
	if recovered.lastSequence == 0 && len(generations) > 0 && slices.Max(generations) > 0 {
		return fmt.Errorf("%w: a store exists without a log", errDamaged)
	}
	if err := s.openCurrentStore(); err != nil {
		return err
	}
	if s.log, err = openDiskLog(d, recovered); err != nil {
		return err
	}
	// Any other store is a replaced or an unfinished snapshot.
	for _, generation := range generations {
		if generation != s.image.Generation {
			err = errors.Join(err, d.fs.RemoveAll(d.getPath(storePrefix, generation)))
		}
	}
	return err
}

func (s *DiskStorage) openCurrentStore() (err error) {
	var applied AppliedState
	if s.current, err = s.openStore(s.image.Generation); err == nil {
		applied, err = ReadAppliedState(s.current)
	}
	switch {
	case err == nil:
		return s.image.CheckContains(applied.Entry)
	case isSystemError(err):
		return err
	default: // Pebble does not mark every malformed or missing file as corruption
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
}

// isSystemError reports whether err says nothing about the data, as with a full disk or a held lock.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
}

func (s *DiskStorage) renameDamagedDirectory(cause error) error {
	return s.renameDirectory(".damaged-", cause)
}

// DiscardDirectory renames the directory of a closed storage, so that the next OpenDiskStorage starts empty.
func (s *DiskStorage) DiscardDirectory(cause error) error {
	return s.renameDirectory(".discarded-", cause)
}

// renameDirectory appends suffix and the next free number to the directory's name.
func (s *DiskStorage) renameDirectory(suffix string, cause error) error {
	parent, prefix := s.directory.getParent(), s.directory.fs.PathBase(s.directory.path)+suffix
	numbers, err := parent.listNumbers(prefix)
	if err != nil {
		return err
	}
	destination := parent.getPath(prefix, slices.Max(append(numbers, 0))+1)
	s.logger.Error("setting the sequencer's directory aside and rejoining empty", "cause", cause, "moved_to", destination)
	return s.directory.fs.Rename(s.directory.path, destination)
}

// writeMarker tells the next start about cause, if cause concerns the stored data.
func (s *DiskStorage) writeMarker(cause error) error {
	d, name := s.directory, damageMarker
	if !errors.Is(cause, errDamaged) {
		if name = readErrorMarker; !disk.IsUnreadableError(cause) {
			return nil
		}
	}
	// A new bootstrap or a restored copy may have taken the path.
	if s.openedDirectory == nil || disk.CheckOpenFile(d.fs, d.path, s.openedDirectory, 0) != nil {
		return nil //nolint:nilerr // cause is not about that directory
	}
	return disk.ReplaceFile(d.fs, d.fs.PathJoin(d.path, name), nil)
}
