package slotstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
)

const (
	// maxExportedOldBytes of the content that only old positions need go with a slot.
	maxExportedOldBytes = 256 << 20
	maxManifestBytes    = 64 << 20
	copyBufferBytes     = 256 << 10
)

// Export writes a slot at a recent head, with its content, for Import.
func (s *Store) Export(ctx context.Context, id cluster.Slot, output io.Writer) error {
	if err := s.flushForExport(ctx, id); err != nil && !disk.IsFullError(err) {
		return err
	}
	q := s.newQuery(ctx)
	defer q.close()
	set, err := q.acquireSlot(id, 0)
	if err != nil {
		return err
	}
	_, omitted := set.splitContent()
	for size := uint64(0); len(omitted) > 0 && size+omitted[0].Size <= maxExportedOldBytes; omitted = omitted[1:] {
		size += omitted[0].Size
	}
	exported := tableSet{tables: slices.Clone(set.tables)}
	omitted.removeFrom(&exported)
	header := encodeManifest(manifest{makeSlotManifest(id, set.flushedHead, exported.tables)})
	if _, err := output.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(header))), header...)); err != nil {
		return err
	}
	buffer := make([]byte, copyBufferBytes)
	for _, table := range slices.Backward(exported.tables) {
		if err := q.exportTable(table, output, buffer); err != nil {
			return fmt.Errorf("export table %d of slot %d: %w", table.Number, id, err)
		}
	}
	return nil
}

func (s *Store) flushForExport(ctx context.Context, id cluster.Slot) error {
	q := s.newQuery(ctx)
	defer q.close()
	set, err := q.acquireSlot(id, 0)
	if err != nil {
		return err
	}
	return s.flushSlot(newPacer(ctx, s.hasSlack), set.slot)
}

var errTableChecksum = errors.New("the table does not match its checksum")

func (q *query) exportTable(table *table, output io.Writer, buffer []byte) error {
	digest := xxhash.New()
	for offset := uint64(0); offset < table.Size && q.checkContext(); {
		chunk := buffer[:min(uint64(len(buffer)), table.Size-offset)]
		err := tableReadable{table}.ReadAt(q.ctx, chunk, int64(offset))
		_, _ = digest.Write(chunk) // never fails
		if offset += uint64(len(chunk)); err == nil && offset == table.Size && digest.Sum64() != table.Checksum {
			err = errTableChecksum
		}
		if err != nil {
			q.reportError(table, err)
			return err
		}
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return q.err
}

// Import replaces a held slot by what Export wrote. The slot is unchanged after
// an error, and if the copy is not ahead of it. Nothing may append to it meanwhile.
func (s *Store) Import(ctx context.Context, id cluster.Slot, input io.Reader) error {
	q := s.newQuery(ctx)
	defer q.close()
	set, err := q.acquireSlot(id, 0)
	if err != nil {
		return err
	}
	copied, err := readExportHeader(id, input)
	if err != nil {
		return fmt.Errorf("import slot %d: %w", id, err)
	}
	if copied.Head.Position <= s.GetHead(id).Position {
		return nil
	}
	var tables []*table
	defer func() { s.files.scheduleRemoval(tables...) }()
	for _, metadata := range copied.Tables {
		table, err := s.files.importTable(id, metadata, input)
		if table != nil {
			tables = append(tables, table)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("import table %d of slot %d: %w", metadata.Number, id, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slots[id] != set.slot {
		return fmt.Errorf("slot %d: %w", id, ErrSlotNotHeld)
	}
	s.installSlot(id, copied.Head, tables)
	tables = nil
	wakeup.Notify(s.flushSignal)
	return nil
}

func readExportHeader(id cluster.Slot, input io.Reader) (*slotManifest, error) {
	var length uint32
	if err := binary.Read(input, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	header, err := io.ReadAll(io.LimitReader(input, int64(min(length, maxManifestBytes))))
	if err != nil {
		return nil, err
	}
	slots, err := decodeManifest(header)
	if err != nil {
		return nil, err
	}
	if len(slots) != 1 || slots[0].Slot != id {
		return nil, errors.New("the copy is of another slot")
	}
	return &slots[0], nil
}

// importTable returns any table that it created, even with an error. It skips content for which the disk has no room.
func (d *directory) importTable(id cluster.Slot, expected tableMetadata, input io.Reader) (*table, error) {
	copyFile := func(output io.Writer) error {
		_, err := io.CopyN(output, input, int64(expected.Size))
		return err
	}
	if expected.Kind.isContent() && !d.hasRoomForContent(2*expected.Size) {
		return nil, copyFile(io.Discard)
	}
	table, err := d.createTable(id, new(expected), copyFile)
	if err == nil && table.Checksum != expected.Checksum {
		err = errTableChecksum
	}
	return table, err
}
