package index

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// endMarker is the last member of a checkpoint's archive: tar alone cannot tell
// a stream that was cut between two files from a complete one.
const endMarker = "END"

// CreateCheckpoint makes a consistent copy of the index, of hard links, in a new directory.
func (x *Index) CreateCheckpoint(ctx context.Context, directory string) error {
	_, err := runQuery(ctx, x, 0, func(r *reader) struct{} {
		r.fail(x.database.Checkpoint(directory, pebble.WithFlushedWAL()))
		return struct{}{}
	})
	return err
}

// SendCheckpoint writes the files of a checkpoint as a tar archive.
func SendCheckpoint(fs vfs.FS, directory string, destination io.Writer) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(destination)
	for _, name := range names {
		if err := sendFile(fs, filepath.Join(directory, name), archive); err != nil {
			return err
		}
	}
	return errors.Join(archive.WriteHeader(&tar.Header{Name: endMarker}), archive.Close())
}

func sendFile(fs vfs.FS, path string, archive *tar.Writer) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: filepath.Base(path), Size: info.Size()}); err != nil {
		return err
	}
	_, err = io.CopyBuffer(archive, io.LimitReader(file, info.Size()), make([]byte, 256<<10))
	return err
}

// ReceiveCheckpoint durably stores what SendCheckpoint wrote in a new directory.
func ReceiveCheckpoint(fs vfs.FS, directory string, source io.Reader) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for archive := tar.NewReader(source); ; {
		header, err := archive.Next()
		switch {
		case err != nil:
			return fmt.Errorf("read the checkpoint: %w", err)
		case header.Name == endMarker:
			return disk.SyncDirectory(fs, directory)
		case !filepath.IsLocal(header.Name) || filepath.Base(header.Name) != header.Name:
			return fmt.Errorf("the checkpoint has the invalid file name %q", header.Name)
		}
		file, err := fs.Create(filepath.Join(directory, header.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, archive)
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
}
