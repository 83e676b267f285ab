package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

const (
	snapshotName = "snapshot"
	// A delay after each part spreads a snapshot's CPU time over seconds. Its limit bounds the updates that are recorded meanwhile.
	snapshotDelayPerByte, maxSnapshotDelay = 40 * time.Nanosecond, 10 * time.Millisecond
)

// WriteSnapshot replaces the snapshot with one of state, which may resolve changes meanwhile, under lock.
// It needs Run, because the history must be durable through the snapshot's position. After an error the old snapshot remains.
func (s *Store) WriteSnapshot(ctx context.Context, state *rule.Resolver, lock sync.Locker) error {
	files, temporaryPath := s.options.FS, s.getPath(snapshotName+temporarySuffix)
	file, err := files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: maxWriteBytes, NoSyncOnClose: true})
	buffer := makeFileHeader()
	head, err := state.WriteSnapshot(lock, func(part []byte) error {
		buffer = appendFrame(buffer, part)
		_, err := file.Write(buffer)
		buffer = buffer[:0]
		time.Sleep(min(time.Duration(len(part))*snapshotDelayPerByte, maxSnapshotDelay).Truncate(time.Millisecond))
		return errors.Join(err, ctx.Err())
	})
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = s.FlushThrough(ctx, head.Position)
	}
	if err == nil {
		err = files.Rename(temporaryPath, s.getPath(snapshotName))
	}
	if err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	return disk.SyncDirectory(files, s.options.Directory)
}

// ReadSnapshot returns the live state at some position of the history, or nil if there is no snapshot of the current format.
// It deletes a snapshot that is damaged or that contradicts the history, and returns ErrDamaged.
func (s *Store) ReadSnapshot(ctx context.Context) (state *rule.Resolver, err error) {
	err = s.readFile(snapshotName, func(frames *frameReader) (err error) {
		if frames.version < formatVersion {
			return nil
		}
		state, err = rule.ReadSnapshot(func() ([]byte, error) {
			part, err := frames.readFrame()
			return part, errors.Join(err, ctx.Err())
		})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && state == nil {
		return nil, nil
	}
	if err == nil {
		err = s.checkSnapshotHead(state)
	}
	if errors.Is(err, ErrDamaged) {
		err = errors.Join(err, s.options.FS.Remove(s.getPath(snapshotName)))
	}
	if err != nil {
		return nil, err
	}
	return state, nil
}

func (s *Store) checkSnapshotHead(state *rule.Resolver) error {
	expected, err := s.ReadHead(min(state.GetHead().Position, s.GetLastBounds().Through.Position))
	if err == nil && state.GetHead() != expected {
		return fmt.Errorf("%w: the history does not have the snapshot's hashes at position %d", ErrDamaged, state.GetHead().Position)
	}
	return err
}
