package reader

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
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
// After an error the archive ends with an invalid header, so that tar fails too.
//
// If fixedTime is zero, the members get the current time, so that they are newer than the outputs
// of any earlier build. The time of a file's change would not do: a build may have run since.
func WriteArchive(output io.Writer, files iter.Seq2[File, error], fixedTime time.Time) error {
	archive, err := NewArchiveWriter(output, fixedTime)
	if err != nil {
		return err
	}
	for file, err := range files {
		if err != nil {
			return cmp.Or(err, archive.WriteFailure(apierror.EncodeBody(err)))
		}
		if _, err := archive.WriteFile(file); err != nil {
			return err
		}
	}
	return archive.Close()
}

// ArchiveWriter writes the archive of WriteArchive, one file at a time.
type ArchiveWriter struct {
	output  io.Writer
	modTime time.Time
	// timeHeader precedes each member, whose GNU header has only whole seconds. make compares nanoseconds.
	timeHeader []byte
	// paddingBytes complete the last block of the previous member.
	paddingBytes    int64
	hasPythonSource bool
}

// NewArchiveWriter returns the writer of an empty archive.
func NewArchiveWriter(output io.Writer, fixedTime time.Time) (archive *ArchiveWriter, err error) {
	if archive = (&ArchiveWriter{output: output, modTime: fixedTime}); fixedTime.IsZero() {
		archive.modTime = time.Now()
		archive.timeHeader, err = encodeTimeHeader(archive.modTime)
	}
	return archive, err
}

var zeroBlocks [3 * tarBlockBytes]byte

// Close writes the end marker.
func (a *ArchiveWriter) Close() error {
	if a.hasPythonSource && a.timeHeader != nil {
		// Python reuses bytecode if the source has the same size and the same mtime
		// in whole seconds, so the next archive must start in a later second.
		time.Sleep(time.Second - time.Duration(a.modTime.Nanosecond()) - time.Since(a.modTime))
	}
	_, err := a.output.Write(zeroBlocks[:a.paddingBytes+2*tarBlockBytes])
	return err
}

// WriteFailure writes message where the next member would start. That is no valid header, so tar fails there.
func (a *ArchiveWriter) WriteFailure(message []byte) error {
	_, err := a.output.Write(slices.Concat(zeroBlocks[:a.paddingBytes], message, bytes.Repeat([]byte{'\n'}, tarBlockBytes)))
	return err
}

// encodeTimeHeader returns a PAX extended header that gives the next member modTime.
func encodeTimeHeader(modTime time.Time) ([]byte, error) {
	var buffer bytes.Buffer
	if err := tar.NewWriter(&buffer).WriteHeader(&tar.Header{Name: "mtime", ModTime: modTime, Format: tar.FormatPAX}); err != nil {
		return nil, err
	}
	return buffer.Next(buffer.Len() - tarBlockBytes), nil
}

// WriteFile adds a member. If it lacks content that the member needs, the caller must write that to the output next.
func (a *ArchiveWriter) WriteFile(file File) (lacksContent bool, err error) {
	header := a.buildHeader(file)
	if _, err = a.output.Write(zeroBlocks[:a.paddingBytes]); err == nil {
		_, err = a.output.Write(a.timeHeader)
	}
	if err == nil {
		err = tar.NewWriter(a.output).WriteHeader(&header)
	}
	if err == nil && header.Size > 0 {
		_, err = a.output.Write(file.Content)
	}
	if err != nil {
		return false, fmt.Errorf("archive %q: %w", file.Path, err)
	}
	a.paddingBytes, a.hasPythonSource = -header.Size&(tarBlockBytes-1), a.hasPythonSource || strings.HasSuffix(file.Path, ".py")
	return header.Size > 0 && file.Content == nil, nil
}

func (a *ArchiveWriter) buildHeader(file File) tar.Header {
	// Unlike PAX, the GNU format carries names as plain bytes.
	header := tar.Header{Name: file.Path, Typeflag: tar.TypeReg, Mode: 0o644, ModTime: a.modTime, Format: tar.FormatGNU}
	switch {
	case file.Mode == change.ModeSymlink && change.IsSymlinkTarget(file.Content):
		header.Typeflag, header.Mode, header.Linkname = tar.TypeSymlink, 0o777, string(file.Content)
	case file.Mode == change.ModeSubmodule:
		header.Typeflag, header.Mode, header.Name = tar.TypeDir, 0o755, file.Path+"/"
	case file.Mode == change.ModeExecutable:
		header.Size, header.Mode = int64(file.Size), 0o755
	default:
		header.Size = int64(file.Size)
	}
	return header
}
