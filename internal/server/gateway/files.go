package gateway

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/server/spool"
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
	if c.respondWithoutContent(entry, entityTag) {
		return nil
	}
	held := c.spool.NewBuffer()
	defer held.Release()
	if data == nil && reader.NeedsDecoding(&entry) || len(data) > chunkBytes && !held.TryAppendInMemory(data) {
		return c.sendSharedContent(entry, entityTag)
	}
	c.setFileHeaders(entry, entityTag)
	if body := newBodyWriter(c.writer, c.request); hasConditions(c.request) {
		http.ServeContent(body, c.request, "", time.Time{}, bytes.NewReader(data))
	} else { // http.ServeContent would copy data through a buffer
		c.writer.Header().Set("Accept-Ranges", "bytes")
		c.writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = body.Write(data) // fails only if the client is gone
	}
	return nil
}

func (c *call) sendSharedContent(entry change.Entry, entityTag string) error {
	item, err := c.openContent(entry)
	if err != nil {
		return err
	}
	defer item.Release()
	c.setFileHeaders(entry, entityTag)
	http.ServeContent(c.newBodyWriter(), c.request, "", time.Time{}, item)
	return nil
}

// openContent returns the spool's copy of a file. That is verified before its first byte is sent, so it is loaded whole.
func (c *call) openContent(entry change.Entry) (*spool.Reader, error) {
	if c.refreshView != nil {
		if err := c.refreshView(c.request.Context()); err != nil {
			return nil, err
		}
	}
	if err := c.reader.CheckRedaction(&entry); err != nil {
		return nil, err // an earlier response may still hold the content in the spool
	}
	// A writer may declare any hash, so only the version identifies the content.
	key, size := change.Entry{Path: entry.Path, Version: entry.Version, SHA256: entry.SHA256}, int64(min(entry.Size, change.MaxFileBytes))
	return c.openSharedFile(key, size, func(ctx context.Context) ([]byte, error) {
		return c.reader.ReadContent(ctx, entry)
	})
}

func (c *call) setFileHeaders(entry change.Entry, entityTag string) {
	header := c.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Cutlog-Version", strconv.FormatUint(entry.Version, 10))
	header.Set("Cutlog-Mode", entry.Mode.String())
	header.Set("Cutlog-Size", strconv.FormatUint(entry.Size, 10))
	header.Set("ETag", entityTag)
	header.Set("Cache-Control", "private, no-cache")
	forbidActiveContent(header)
}
