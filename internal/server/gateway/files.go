package gateway

import (
	"bytes"
	"context"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// A file is verified before its first byte is sent, so it is whole in memory.
	// Files above largeFileBytes share largeFileBudgetBytes.
	largeFileBytes       = 4 << 20
	largeFileBudgetBytes = 1 << 30
	// contentTimeoutPerByte extends the request's timeout for the transfer from an indexer.
	contentTimeoutPerByte = 200 * time.Nanosecond
	maxArchiveBodyBytes   = 16 << 20
)

// forbidActiveContent keeps a browser from running what an agent stored.
func forbidActiveContent(header http.Header) {
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
}

func (c *call) serveFile() error {
	position, file, err := c.findFile(c.query.Get("at"), c.request.PathValue("path"))
	if err != nil {
		return err
	}
	c.setPositionHeader(position)
	if err := reader.RequirePresent(file.Entry, position); err != nil {
		return err
	}
	return c.sendFile(file.Entry, file.Content)
}

// findFile omits the content that the response may not need.
func (c *call) findFile(at, path string) (uint64, reader.File, error) {
	if c.request.Method != http.MethodHead && c.request.Header.Get("If-None-Match") == "" {
		return c.reader.ReadSmallFileAt(c.queryContext, at, path)
	}
	position, entries, err := c.reader.StatFilesAt(c.queryContext, at, []string{path})
	if err != nil {
		return 0, reader.File{}, err
	}
	return position, reader.File{Entry: entries[0]}, nil
}

func (c *call) serveChangeFile() error {
	position, err := c.resolveAt(c.request.PathValue("position"))
	if err != nil {
		return err
	}
	entry, err := c.reader.StatChangeFile(c.queryContext, position, c.request.PathValue("path"))
	if err != nil {
		return err
	}
	return c.sendFile(entry, nil)
}

// sendFile reads the content if data is nil.
func (c *call) sendFile(entry change.Entry, data []byte) error {
	entityTag := `"` + entry.SHA256.String() + `"`
	if strings.Contains(c.request.Header.Get("If-None-Match"), entityTag) {
		c.setFileHeaders(entry, entityTag)
		c.writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	if c.request.Method == http.MethodHead {
		c.setFileHeaders(entry, entityTag)
		c.writer.Header().Set("Content-Length", strconv.FormatUint(entry.Size, 10))
		return nil
	}
	if entry.Size > largeFileBytes {
		if c.service.largeFileBudget.Acquire(c.queryContext, int64(entry.Size)) != nil {
			return apierror.New(apierror.Overloaded, "this gateway is already sending its limit of %d bytes of large files", largeFileBudgetBytes)
		}
		defer c.service.largeFileBudget.Release(int64(entry.Size))
	}
	if data == nil {
		ctx, cancel := context.WithTimeout(c.request.Context(), c.timeout+reader.QueryGrace+time.Duration(entry.Size)*contentTimeoutPerByte)
		defer cancel()
		var err error
		if data, err = c.reader.ReadContent(ctx, entry); err != nil {
			return err
		}
	}
	c.setFileHeaders(entry, entityTag)
	http.ServeContent(c.newBodyWriter(), c.request, "", time.Time{}, bytes.NewReader(data))
	return nil
}

func (c *call) setFileHeaders(entry change.Entry, entityTag string) {
	header := c.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Cutlog-Version", strconv.FormatUint(entry.Version, 10))
	header.Set("Cutlog-Mode", entry.Mode.String())
	header.Set("ETag", entityTag)
	header.Set("Cache-Control", "private, no-cache")
	forbidActiveContent(header)
}

func (c *call) serveTreeArchive() error {
	position, err := c.resolveAt(c.query.Get("at"))
	if err != nil {
		return err
	}
	return c.sendArchive(c.reader.ReadTree(c.request.Context(), position, c.query.Get("prefix")))
}

func (c *call) servePathArchive() error {
	var body struct {
		Paths       []string `json:"paths"`
		PathsBase64 [][]byte `json:"paths_base64"`
	}
	if err := readJSON(c.writer, c.request, maxArchiveBodyBytes, &body); err != nil {
		return err
	}
	if body.Paths == nil && body.PathsBase64 == nil {
		return apierror.New(apierror.InvalidArgument, "the body needs paths or paths_base64")
	}
	for _, path := range body.PathsBase64 {
		body.Paths = append(body.Paths, string(path))
	}
	slices.Sort(body.Paths)
	position, entries, err := c.reader.StatFilesAt(c.queryContext, c.query.Get("at"), slices.Compact(body.Paths))
	if err != nil {
		return err
	}
	c.setPositionHeader(position)
	for _, entry := range entries {
		if err := reader.RequirePresent(entry, position); err != nil {
			return err
		}
	}
	return c.sendArchive(c.reader.ReadEntries(c.request.Context(), slices.Values(entries)))
}

func (c *call) sendArchive(files iter.Seq2[reader.File, error]) error {
	fixedTime, err := reader.ParseArchiveTime(c.query.Get("mtime"))
	if err != nil {
		return err
	}
	forbidActiveContent(c.writer.Header())
	stream := c.newStreamWriter("application/x-tar")
	err = reader.WriteArchive(stream, files, fixedTime)
	if err == nil {
		err = stream.Flush()
	}
	if err != nil && stream.body.hasStarted {
		// tar cannot carry an error, and a truncated archive must not look complete.
		panic(http.ErrAbortHandler)
	}
	return err
}
