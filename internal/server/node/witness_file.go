package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	witnessFileName      = "node.witness"
	witnessFormatVersion = 1
	// witnessFileBytes fit in one sector, so a power loss does not tear a rewrite.
	witnessFileBytes     = 256
	witnessWriteInterval = 20 * time.Millisecond
)

// storedWitness is the content of the witness file, after a format version byte. Zeros and a CRC-32 follow.
type storedWitness struct {
	// fileID is that of the file itself. A copy of the file has another.
	fileID disk.FileID
	WitnessRecord
}

func (s *storedWitness) Code(c *codec.Coder) {
	codec.Uint(c, &s.fileID.BirthTime)
	c.String(&s.HistoryID)
	s.Progress.Code(c)
	codec.Uint(c, &s.Origin)
	c.Bool(&s.IsFinal)
	codec.Uint(c, &s.fileID.Inode)
}

func encodeWitness(stored *storedWitness) []byte {
	data := make([]byte, witnessFileBytes-crc32.Size)
	copy(data, codec.Append([]byte{witnessFormatVersion}, stored))
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// loadWitnessRecord must precede ClaimDirectory. A damaged file counts as a copy.
// So does one with appended bytes, by which an operator declares a restore and keeps the commit point.
func loadWitnessRecord(directory, historyID string) (WitnessRecord, error) {
	path, record := filepath.Join(directory, witnessFileName), WitnessRecord{HistoryID: historyID, Origin: protocol.OriginCopy}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		owners, err := fs.Glob(os.DirFS(directory), "node.owner-*")
		if record.Origin = protocol.OriginInPlace; len(owners) == 0 {
			record.Origin = protocol.OriginEmpty
		}
		return record, err
	}
	if disk.IsDamageError(err) {
		return record, nil
	}
	end := min(len(data), witnessFileBytes) - crc32.Size
	if err != nil || end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		if historyID == "" && !hasStore(directory) { // a restore was declared on an empty directory
			record.Origin = protocol.OriginEmpty
		}
		return record, err
	}
	if data[0] != witnessFormatVersion {
		return record, fmt.Errorf("%s has format version %d; this release reads version %d", path, data[0], witnessFormatVersion)
	}
	var stored storedWitness
	if _, err := codec.DecodePrefix(data[1:end], &stored); err != nil {
		return record, fmt.Errorf("%s: %w", path, err)
	}
	if stored.HistoryID == historyID {
		record.Progress = stored.Progress
	}
	fileID, err := disk.GetFileID(path)
	if !fileID.IsOtherFile(stored.fileID) && len(data) == witnessFileBytes {
		record.Origin = stored.Origin
	}
	// A node that started empty sees no commit before a leader confirms it, so its Progress is final even if it was killed.
	isFinal := (stored.IsFinal || stored.Origin == protocol.OriginEmpty) && (stored.HistoryID == historyID || stored.HistoryID == "")
	record.IsFinal = isFinal && record.Origin == protocol.OriginCopy
	return record, err
}

// witnessFile is the open witness file. Each boot creates a new one, so that a copy which is written over it has another fileID too.
type witnessFile struct {
	vfs.File
	stored storedWitness
}

func createWitnessFile(files vfs.FS, directory string, record WitnessRecord) (*witnessFile, error) {
	path := filepath.Join(directory, witnessFileName)
	file, err := files.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	created := &witnessFile{file, storedWitness{WitnessRecord: record}}
	if created.stored.fileID, err = disk.GetFileID(path + ".tmp"); err == nil {
		_, err = file.WriteAt(encodeWitness(&created.stored), 0)
	}
	if err = errors.Join(err, file.Sync()); err == nil {
		err = errors.Join(files.Rename(path+".tmp", path), disk.SyncDirectory(files, directory))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return created, nil
}

// writeRecord flushes only a new origin. Progress that a power loss takes is evidence that the other nodes may still have.
func (f *witnessFile) writeRecord(record WitnessRecord) error {
	previous := f.stored.WitnessRecord
	if record == previous {
		return nil
	}
	f.stored.WitnessRecord = record
	if _, err := f.WriteAt(encodeWitness(&f.stored), 0); err != nil || record.Origin == previous.Origin {
		return err
	}
	return f.Sync()
}

// writeFinalRecord is the last write of a boot.
func (f *witnessFile) writeFinalRecord(record WitnessRecord) error {
	record.IsFinal = record.IsFinal || record.Origin != protocol.OriginCopy
	return errors.Join(f.writeRecord(record), f.Sync())
}

// storeWitness keeps the witness file current until ctx ends. No message waits for it.
func (p *process) storeWitness(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; hasFailed = true {
		if err := p.followWitness(ctx); err != nil && !hasFailed {
			p.Logger.Warn("cannot write the witness file; retrying", "error", err)
		}
		retry.Sleep(ctx, diskSampleInterval)
	}
}

func (p *process) followWitness(ctx context.Context) error {
	file, err := createWitnessFile(p.FS, p.DataDirectory, p.heartbeats.Witness.GetRecord())
	if err != nil {
		return err
	}
	for err == nil && retry.Sleep(ctx, witnessWriteInterval) {
		select {
		case <-p.witnessChanged:
		case <-ctx.Done():
		}
		err = file.writeRecord(p.heartbeats.Witness.GetRecord())
	}
	if err == nil {
		err = file.writeFinalRecord(p.heartbeats.Witness.GetRecord())
	}
	return errors.Join(err, file.Close())
}
