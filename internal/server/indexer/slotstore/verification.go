package slotstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// maxNumberGap bounds the random gap in the table numbers at each start. No two starts then use the same number, so
// the files of an older copy of the directory never replace different tables.
const maxNumberGap = 1 << 40

var errTableChecksum = errors.New("the table does not match its checksum")

// verifyFile compares a table of rows with the manifest's checksum, unless it has done so since the file's last modification.
// Another table has valid block checksums too, and the rows that it lacks would read as absent files.
func (t *table) verifyFile() error {
	if t.Kind.isContent() {
		return nil
	}
	t.verificationMutex.Lock()
	defer t.verificationMutex.Unlock()
	info, err := t.directory.statTable(t.tableMetadata)
	if err != nil || t.isVerifiedAt(info) {
		return err
	}
	// The table's own descriptor may be that of a replaced file.
	file, err := t.directory.fs.Open(t.directory.getTablePath(t.Number))
	if err != nil {
		return err
	}
	defer file.Close()
	digest := xxhash.New()
	if _, err := io.CopyBuffer(digest, io.NewSectionReader(file, 0, int64(t.Size)), make([]byte, copyBufferBytes)); err != nil {
		return err
	}
	if digest.Sum64() != t.Checksum {
		return errTableChecksum
	}
	t.verifiedTime.Store(new(info.ModTime()))
	return nil
}

func (t *table) isVerifiedAt(info fs.FileInfo) bool {
	verifiedTime := t.verifiedTime.Load()
	return verifiedTime != nil && verifiedTime.Equal(info.ModTime())
}

// statTable fails unless the table's file has the size in metadata.
func (d *directory) statTable(metadata tableMetadata) (fs.FileInfo, error) {
	path := d.getTablePath(metadata.Number)
	info, err := d.fs.Stat(path)
	if err == nil && uint64(info.Size()) != metadata.Size {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), metadata.Size)
	}
	return info, err
}

// runFileChecks finds the tables that another process has deleted or replaced, which descriptors and cached blocks hide.
func (s *Store) runFileChecks(ctx context.Context) {
	for {
		select {
		case <-time.After(disk.FileCheckInterval):
		case <-ctx.Done():
			return
		}
		s.restoreDirectory()
		for remaining := s.GetSlots(); !remaining.IsEmpty(); {
			remaining = remaining.Subtract(s.checkPartitionFiles(ctx, remaining.GetFirst()))
		}
	}
}

// restoreDirectory creates the store's directory again if it was deleted and its parent was not.
func (s *Store) restoreDirectory() {
	d := s.files
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, err := d.fs.Stat(d.fs.PathDir(d.path)); err == nil {
		_ = d.createDirectory() // the next flush fails too, and reports it
	}
}

// checkPartitionFiles returns the slots that it has covered, which include id.
func (s *Store) checkPartitionFiles(ctx context.Context, id cluster.Slot) cluster.SlotSet {
	q := s.newQuery(ctx)
	defer q.close()
	set, err := q.acquireSlot(id, 0)
	if err != nil {
		return cluster.NewSlotSet(id)
	}
	for _, table := range set.tables {
		info, err := s.files.statTable(table.tableMetadata)
		if err == nil && table.verifiedTime.Load() != nil && !table.isVerifiedAt(info) {
			err = table.verifyFile()
		}
		if err != nil {
			q.reportError(table, err)
		}
	}
	set.closeIdleTables()
	return set.slots
}

// maxIdleCheckCount checks take a minute.
const maxIdleCheckCount = uint32(time.Minute / disk.FileCheckInterval)

// closeIdleTables releases the filters of the unused tables before the last snapshot of rows, which would grow with the history.
func (t *tableSet) closeIdleTables() {
	for _, table := range t.tables {
		if len(t.snapshots) > 0 && table.Through < t.snapshots[0].Through && table.idleCheckCount.Add(1) == maxIdleCheckCount {
			table.closeFile()
		}
	}
}
