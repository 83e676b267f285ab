package index

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
)

const (
	// An index keeps the first version, which every release reads, until it stores a block in parts.
	firstFormatVersion = 1
	partsFormatVersion = 2
	// MaxFormatVersion is the latest format version that Open accepts.
	MaxFormatVersion = partsFormatVersion

	defaultEpochLength = 1 << 20
	// defaultQueueBytes holds about ten seconds of 60,000 typical changes a second.
	defaultQueueBytes = 96 << 20
)

// ErrUnknownFormat means that another release wrote the index. Unlike damage, it is no reason to rebuild.
var ErrUnknownFormat = errors.New("unknown index format")

// Options configures an Index.
type Options struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// EpochLength is the number of positions in an epoch of a new index; 0 means 2^20.
	EpochLength uint64
	// QueueBytes bounds the changes that wait for Pebble; 0 means 96 MiB.
	QueueBytes int
}

// Open opens or creates an index. The caller then calls Restore, Run and, last, Close.
func Open(options Options) (*Index, error) {
	x := newIndex(options)
	database, err := pebble.Open(options.Directory, x.makePebbleOptions())
	if err != nil {
		return nil, fmt.Errorf("open the index in %s: %w", options.Directory, err)
	}
	x.database = database
	if err := x.checkFormat(); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return x, nil
}

// makePebbleOptions returns the settings that journal/index-layout.md measures.
func (x *Index) makePebbleOptions() *pebble.Options {
	logger := x.options.Logger
	options := &pebble.Options{
		FS:     &pacedRemovalFS{FS: x.options.FS, lifetime: x.lifetime},
		Logger: disk.PebbleLogger{Logger: logger}, FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize: 384 << 20, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 12, L0StopWritesThreshold: 64, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		MaxOpenFiles:               disk.GetDescriptorBudget() * 2 / 3,
		// Otherwise each new memtable starts with one flush of the whole log, which stalls the disk's other users.
		WALBytesPerSync: 256 << 10,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.reportDamage(info.Details) },
			BackgroundError: func(err error) { logger.Error("background work on the index failed", "error", err) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) { logger.Warn("index writes stall", "reason", info.Reason) },
		},
	}
	// Scans by readers must not start compactions of old epochs.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.SpanPolicyFunc = splitAtKind
	for level := range options.Levels {
		options.TargetFileSizes[level] = 16 << 20
		options.Levels[level] = pebble.LevelOptions{
			BlockSize: 8 << 10, IndexBlockSize: 64 << 10,
			Compression: func() *sstable.CompressionProfile { return sstable.MinLZCompression },
		}
	}
	return options
}

// splitAtKind ends each file where the kind of row changes. Files of blocks and of
// snapshots then overlap no other file, and compactions move them without a rewrite.
func splitAtKind(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if len(startKey) >= epochPrefixBytes && startKey[0] == epochSpace {
		endKey = makeUpperBound(startKey[:epochPrefixBytes])
	}
	return policy, endKey, nil
}

func (x *Index) checkFormat() error {
	key := []byte{globalSpace, formatKind}
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		x.epochLength = cmp.Or(x.options.EpochLength, defaultEpochLength)
		batch := x.database.NewBatch()
		defer batch.Close()
		x.setFormat(batch, firstFormatVersion)
		setRow(batch, makeMarkerKey(0), nil)
		return batch.Commit(pebble.Sync)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	var format numberRow
	if codec.Decode(value, &format) != nil || len(format) != 2 || format[0] < firstFormatVersion || format[0] > MaxFormatVersion || format[1] == 0 {
		return fmt.Errorf("%w: %s has format %v, expected a version from %d to %d; delete that directory to rebuild the index",
			ErrUnknownFormat, x.options.Directory, format, firstFormatVersion, MaxFormatVersion)
	}
	x.formatVersion.Store(format[0])
	x.epochLength = format[1]
	return nil
}

func (x *Index) setFormat(batch *pebble.Batch, version uint64) {
	x.formatVersion.Store(version)
	setRow(batch, []byte{globalSpace, formatKind}, codec.Append(nil, &numberRow{version, x.epochLength}))
}

// GetFormatVersion returns at least the format version of every checkpoint so far.
func (x *Index) GetFormatVersion() uint64 { return x.formatVersion.Load() }

// Close ends the queries in progress and closes the database. Run must have returned.
func (x *Index) Close() error {
	x.stop(errClosed)
	x.users.Lock()
	defer x.users.Unlock()
	return x.database.Close()
}
