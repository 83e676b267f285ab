package reader

import (
	"archive/tar"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// archiveTime is constant, so that equal trees give equal archives. It is not
// the Unix epoch, about which tar warns.
var archiveTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// WriteArchive writes files as a tar archive. A submodule is an empty directory,
// as in git archive, and a symlink with an impossible target is a regular file.
// After an error the archive has no end marker.
func WriteArchive(output io.Writer, files iter.Seq2[File, error]) error {
	archive := tar.NewWriter(output)
	for file, err := range files {
		if err != nil {
			return err
		}
		if err := writeArchiveFile(archive, file); err != nil {
			return fmt.Errorf("archive %q: %w", file.Path, err)
		}
	}
	return archive.Close()
}

func writeArchiveFile(archive *tar.Writer, file File) error {
	// Unlike PAX, the GNU format carries names as plain bytes.
	header := tar.Header{Name: file.Path, Typeflag: tar.TypeReg, Mode: 0o644, ModTime: archiveTime, Format: tar.FormatGNU}
	switch file.Mode {
	case change.ModeSymlink:
		if !change.IsSymlinkTarget(file.Content) {
			break
		}
		header.Typeflag, header.Mode, header.Linkname = tar.TypeSymlink, 0o777, string(file.Content)
		return archive.WriteHeader(&header)
	case change.ModeSubmodule:
		header.Typeflag, header.Mode, header.Name = tar.TypeDir, 0o755, file.Path+"/"
		return archive.WriteHeader(&header)
	case change.ModeExecutable:
		header.Mode = 0o755
	}
	header.Size = int64(len(file.Content))
	if err := archive.WriteHeader(&header); err != nil {
		return err
	}
	_, err := archive.Write(file.Content)
	return err
}
