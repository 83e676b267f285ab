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
	c.Bool(&s.HasDrawnID)
}

func encodeWitness(stored *storedWitness) []byte {
	data := make([]byte, witnessFileBytes-crc32.Size)
	copy(data, codec.Append([]byte{witnessFormatVersion}, stored))
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// readWitnessFile must precede ClaimDirectory. The file counts as a copy if it has another file ID than it stores, or is damaged.
func readWitnessFile(directory string) (WitnessRecord, error) {
	path, unknownCopy := filepath.Join(directory, witnessFileName), WitnessRecord{Origin: protocol.OriginCopy}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		owners, err := fs.Glob(os.DirFS(directory), "node.owner-*")
		if len(owners) == 0 {
			return WitnessRecord{Origin: protocol.OriginEmpty}, err
		}
		return WitnessRecord{}, err
	}
	if disk.IsDamageError(err) {
		return unknownCopy, nil
	}
	end := min(len(data), witnessFileBytes) - crc32.Size
	if err != nil || end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return unknownCopy, err
	}
	if data[0] != witnessFormatVersion {
		return unknownCopy, fmt.Errorf("%s has format version %d; this release reads version %d", path, data[0], witnessFormatVersion)
	}
	var stored storedWitness
	if _, err := codec.DecodePrefix(data[1:end], &stored); err != nil {
		return unknownCopy, fmt.Errorf("%s: %w", path, err)
	}
	fileID, err := disk.GetFileID(path)
	// Release ce48c43 had the operator append to the file after the rollback of a snapshot.
	isCopy := fileID.IsOtherFile(stored.fileID) || len(data) != witnessFileBytes
	if isCopy && stored.Origin == protocol.OriginRestored {
		return unknownCopy, err // its commit point is of the history before the restore
	}
	if isCopy {
		stored.Origin = protocol.OriginCopy
	}
	return stored.WitnessRecord, err
}

// loadWitnessRecord returns the record with which a node starts on a directory of the history historyID.
func loadWitnessRecord(directory, historyID string) (WitnessRecord, error) {
	record, err := readWitnessFile(directory)
	if record.HistoryID != historyID {
		if record.Origin == protocol.OriginRestored {
			return record, fmt.Errorf("the restore of %s was interrupted; run `cutlog cluster restore-copies --history %s` again",
				directory, record.HistoryID)
		}
		record = WitnessRecord{HistoryID: historyID, Origin: record.Origin}
	}
	record.IsFinal = record.IsFinal && record.isCopied()
	return record, err
}

// replaceWitnessFile stores record in the directory of a stopped node.
func replaceWitnessFile(directory string, record WitnessRecord) error {
	file, err := createWitnessFile(vfs.Default, directory, record)
	if err != nil {
		return err
	}
	return file.Close()
}

// storeEmptyOrigin must precede ClaimDirectory, because a directory with an owner and no witness file counts as in place.
func (p *process) storeEmptyOrigin() error {
	record := p.heartbeats.Witness.GetRecord()
	if record.Origin != protocol.OriginEmpty {
		return nil
	}
	if err := replaceWitnessFile(p.DataDirectory, record); !disk.IsFullError(err) {
		return err
	}
	return nil // storeRecords writes it when there is space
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
	record.IsFinal = record.IsFinal || !record.isCopied()
	return errors.Join(f.writeRecord(record), f.Sync())
}

// storeRecords keeps the witness file current until ctx ends. No message waits for it.
func (w *Witness) storeRecords(ctx context.Context, environment *Environment, changed <-chan struct{}) {
	for hasFailed := false; ctx.Err() == nil; hasFailed = true {
		if err := w.writeRecords(ctx, environment, changed); err != nil && !hasFailed {
			environment.Logger.Warn("cannot write the witness file; retrying", "error", err)
		}
		retry.Sleep(ctx, diskSampleInterval)
	}
}

func (w *Witness) writeRecords(ctx context.Context, environment *Environment, changed <-chan struct{}) error {
	file, err := createWitnessFile(environment.FS, environment.DataDirectory, w.GetRecord())
	if err != nil {
		return err
	}
	for err == nil && retry.Sleep(ctx, witnessWriteInterval) {
		select {
		case <-changed:
		case <-ctx.Done():
		}
		err = file.writeRecord(w.GetRecord())
	}
	if err == nil {
		err = file.writeFinalRecord(w.GetRecord())
	}
	return errors.Join(err, file.Close())
}
