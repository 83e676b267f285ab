package reader

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const tarBlockBytes = 512

// ParseArchiveTime parses the mtime parameter, in Unix seconds. The empty text gives the zero time.
func ParseArchiveTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	unixSeconds, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return time.Time{}, apierror.New(apierror.InvalidArgument, "mtime is %.32q, expected Unix seconds below 2^32", text)
	}
	return time.Unix(int64(unixSeconds), 0), nil
}

// WriteArchive writes files as a tar archive. A submodule is an empty directory,
// as in git archive, and a symlink with an impossible target is a regular file.
// After an error the archive has no end marker.
//
// If fixedTime is zero, the members get the current time, so that they are newer than the outputs
// of any earlier build. The time of a file's change would not do: a build may have run since.
func WriteArchive(output io.Writer, files iter.Seq2[File, error], fixedTime time.Time) (err error) {
	archive := archiveWriter{Writer: tar.NewWriter(output), output: output, modTime: fixedTime}
	if fixedTime.IsZero() {
		archive.modTime = time.Now()
		if archive.timeHeader, err = encodeTimeHeader(archive.modTime); err != nil {
			return err
		}
	}
	var hasPythonSource bool
	for file, err := range files {
		if err != nil {
			return err
		}
		if err := archive.writeFile(file); err != nil {
			return fmt.Errorf("archive %q: %w", file.Path, err)
		}
		hasPythonSource = hasPythonSource || strings.HasSuffix(file.Path, ".py")
	}
	if hasPythonSource && fixedTime.IsZero() {
		// Python reuses bytecode if the source has the same size and the same mtime
		// in whole seconds, so the next archive must start in a later second.
		time.Sleep(time.Second - time.Duration(archive.modTime.Nanosecond()) - time.Since(archive.modTime))
	}
	return archive.Close()
}

type archiveWriter struct {
	*tar.Writer
	output  io.Writer
	modTime time.Time
	// timeHeader precedes each member, whose GNU header has only whole seconds. make compares nanoseconds.
	timeHeader []byte
}

// encodeTimeHeader returns a PAX extended header that gives the next member modTime.
func encodeTimeHeader(modTime time.Time) ([]byte, error) {
	var buffer bytes.Buffer
	if err := tar.NewWriter(&buffer).WriteHeader(&tar.Header{Name: "mtime", ModTime: modTime, Format: tar.FormatPAX}); err != nil {
		return nil, err
	}
	return buffer.Next(buffer.Len() - tarBlockBytes), nil
}

func (a *archiveWriter) writeFile(file File) error {
	if err := a.Flush(); err != nil {
		return err
	}
	if _, err := a.output.Write(a.timeHeader); err != nil {
		return err
	}
	// Unlike PAX, the GNU format carries names as plain bytes.
	header := tar.Header{Name: file.Path, Typeflag: tar.TypeReg, Mode: 0o644, ModTime: a.modTime, Format: tar.FormatGNU}
	switch file.Mode {
	case change.ModeSymlink:
		if !change.IsSymlinkTarget(file.Content) {
			break
		}
		header.Typeflag, header.Mode, header.Linkname = tar.TypeSymlink, 0o777, string(file.Content)
		return a.WriteHeader(&header)
	case change.ModeSubmodule:
		header.Typeflag, header.Mode, header.Name = tar.TypeDir, 0o755, file.Path+"/"
		return a.WriteHeader(&header)
	case change.ModeExecutable:
		header.Mode = 0o755
	}
	header.Size = int64(len(file.Content))
	if err := a.WriteHeader(&header); err != nil {
		return err
	}
	_, err := a.Write(file.Content)
	return err
}
