package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/civet-labs/cutlog/internal/access/rebase"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/server/spool"
)

// findChange returns the published change that the URL names.
func (c *call) findChange() (*change.Published, error) {
	sequence, err := parseOrdinal("sequence", c.request.PathValue("sequence"))
	if err = errors.Join(change.ValidateAgentName(c.request.PathValue("agent")), err); err != nil {
		return nil, err
	}
	return c.reader.FindChange(c.queryContext, c.request.PathValue("agent"), sequence)
}

// estimateOperationBytes covers the header of published, and the current entries of its files.
func estimateOperationBytes(published *change.Published) int64 {
	const operationBytes = 1 << 10
	return int64(len(published.Operations)) * operationBytes
}

// serveRebase collects the whole response in the spool, because the last file may still be a merge conflict.
func (c *call) serveRebase() error {
	omitsUnchanged, err := c.parseBool("omit_unchanged")
	if err != nil {
		return err
	}
	published, err := c.findChange()
	if err != nil {
		return err
	}
	var contentBytes int64
	for _, entry := range published.ListPuts() {
		contentBytes += int64(entry.Size)
	}
	spooled := c.spool.NewBuffer()
	defer spooled.Release()
	if err := spooled.WaitForSpace(c.queryContext, contentBytes); err != nil {
		return err
	}
	options := rebase.Options{At: c.query.Get("at"), OmitsUnchanged: omitsUnchanged, Memory: &rebaseMemory{call: c}}
	if err := c.writeRebasedChange(spooled, published, options); err != nil {
		return err
	}
	return sendEncodedJSON(c.newBodyWriter(), io.NewSectionReader(spooled, 0, spooled.GetSize()))
}

func (c *call) writeRebasedChange(spooled *spool.Buffer, published *change.Published, options rebase.Options) error {
	reserved, err := c.rebases.reserve(c.queryContext, estimateOperationBytes(published))
	if err != nil {
		return err
	}
	defer reserved.release()
	encoder := newChangeEncoder(bufio.NewWriterSize(spoolWriter{spooled}, chunkBytes), published.Message)
	position, err := rebase.Rebase(c.queryContext, c.reader, rebase.NewStoredChange(published), options, encoder.writeFile)
	if err != nil {
		return err
	}
	c.setPositionHeader(position)
	return encoder.finish()
}

// spoolWriter appends copies, because a buffer takes ownership.
type spoolWriter struct{ buffer *spool.Buffer }

func (w spoolWriter) Write(data []byte) (int, error) {
	return len(data), w.buffer.Append(bytes.Clone(data))
}

// rebaseMemory implements rebase.Memory for one request.
type rebaseMemory struct {
	call      *call
	readBytes int64
}

// ReserveContent also makes a long rebase take turns with other bulk work, while it holds no content.
func (m *rebaseMemory) ReserveContent(ctx context.Context, byteCount int64) (func(), error) {
	const memoryFactor = 2 // the content, and its encoded form
	if m.readBytes += byteCount; m.readBytes > copyBytesPerTurn {
		if err := m.call.waitForBulkTurn(); err != nil {
			return nil, err
		}
	}
	reserved, err := m.call.loads.reserve(ctx, memoryFactor*byteCount)
	return reserved.release, err
}

func (m *rebaseMemory) ReserveMerge(ctx context.Context, byteCount int64) (func(), error) {
	reserved, err := m.call.merges.reserve(ctx, byteCount)
	return reserved.release, err
}

func (m *rebaseMemory) GetMergeLimit() int64 { return m.call.merges.large.capacity }
