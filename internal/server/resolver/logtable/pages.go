package logtable

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// pageLength logs with consecutive IDs take about 2 KiB on disk, and their span 16 bytes of memory.
	pageLength       = 64
	maxPageBytes     = 1 << 16
	writeBufferBytes = 1 << 16
)

// File holds pages. Bytes that a Pages names are never written again.
type File interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
}

type page [pageLength]Log

// Code implements codec.Value.
func (p *page) Code(c *codec.Coder) {
	for index := range p {
		p[index].Code(c)
	}
}

func getPageIndex(id protocol.LogID) int { return int(id / pageLength) }

// groupByPage sorts ids, and yields each page's.
func groupByPage(ids []protocol.LogID) iter.Seq2[int, []protocol.LogID] {
	slices.Sort(ids)
	return func(yield func(int, []protocol.LogID) bool) {
		for first, end := 0, 1; first < len(ids); end++ {
			if index := getPageIndex(ids[first]); end == len(ids) || getPageIndex(ids[end]) != index {
				if !yield(index, ids[first:end]) {
					return
				}
				first = end
			}
		}
	}
}

// span locates a page, or has length 0. The checksum is here, so another version of the page does not pass.
type span struct {
	offset           uint64
	length, checksum uint32
}

// Pages is the index of the logs in a file. It is immutable, and nil is empty.
type Pages struct {
	File  File
	spans []span
}

// Code implements codec.Value. It omits the file.
func (p *Pages) Code(c *codec.Coder) {
	codec.Slice(c, &p.spans, func(c *codec.Coder, coded *span) {
		codec.Uint(c, &coded.offset)
		codec.Uint(c, &coded.length)
		if codec.Uint(c, &coded.checksum); coded.length > maxPageBytes {
			c.Fail("a page of logs has %d bytes", coded.length)
		}
	})
}

func (p *Pages) getPageCount() int {
	if p == nil {
		return 0
	}
	return len(p.spans)
}

func (p *Pages) hasPage(index int) bool { return index < p.getPageCount() && p.spans[index].length > 0 }

// MeasureFile returns the bytes of the pages, and the end of the last one in the file.
func (p *Pages) MeasureFile() (liveBytes, end uint64) {
	for index := range p.getPageCount() {
		next := p.spans[index]
		liveBytes, end = liveBytes+uint64(next.length), max(end, next.offset+uint64(next.length))
	}
	return liveBytes, end
}

func (p *Pages) needsNewFile() bool {
	liveBytes, end := p.MeasureFile()
	return p == nil || end > 2*liveBytes
}

// readData returns nothing for an absent page.
func (p *Pages) readData(index int) ([]byte, error) {
	if !p.hasPage(index) {
		return nil, nil
	}
	stored := p.spans[index]
	data := make([]byte, stored.length)
	count, err := p.File.ReadAt(data, int64(stored.offset))
	if count < len(data) || uint32(xxhash.Sum64(data)) != stored.checksum {
		return nil, fmt.Errorf("%w: page %d of the logs: %w", codec.ErrMalformed, index, cmp.Or(err, errChecksum))
	}
	return data, nil
}

var errChecksum = errors.New("wrong checksum")

func (p *Pages) readPage(index int) (*page, error) {
	stored := new(page)
	data, err := p.readData(index)
	if len(data) > 0 {
		err = codec.Decode(data, stored)
	}
	return stored, err
}

// pageCount is the first part of an export.
type pageCount uint32

// Code implements codec.Value.
func (n *pageCount) Code(c *codec.Coder) { codec.Uint(c, n) }

// Export passes the number of pages to writePart, and then each page.
func (p *Pages) Export(writePart func([]byte) error) error {
	err := writePart(codec.Append(nil, new(pageCount(p.getPageCount()))))
	for index := 0; index < p.getPageCount() && err == nil; index++ {
		var data []byte
		if data, err = p.readData(index); err == nil {
			err = writePart(data)
		}
	}
	return err
}

// ImportPages reverses Export. Without pages it creates no file, and returns nil.
func ImportPages(readPart func() ([]byte, error), createFile func() (File, error)) (*Pages, error) {
	var count pageCount
	data, err := readPart()
	if err = cmp.Or(err, codec.Decode(data, &count)); err != nil || count == 0 {
		return nil, err
	}
	file, err := createFile()
	if err != nil {
		return nil, err
	}
	output := newPageWriter(&Pages{File: file})
	for index := range int(count) {
		if data, err = readPart(); err != nil {
			return nil, err
		}
		output.addPage(index, data)
	}
	return output.finish()
}

// pageWriter appends pages to a file.
type pageWriter struct {
	result *Pages
	output *bufio.Writer
	end    uint64
}

func newPageWriter(base *Pages) *pageWriter {
	_, end := base.MeasureFile()
	output := bufio.NewWriterSize(io.NewOffsetWriter(base.File, int64(end)), writeBufferBytes)
	return &pageWriter{&Pages{base.File, slices.Clone(base.spans)}, output, end}
}

func (w *pageWriter) addPage(index int, data []byte) {
	if missingCount := index + 1 - len(w.result.spans); missingCount > 0 {
		w.result.spans = append(w.result.spans, make([]span, missingCount)...)
	}
	w.result.spans[index] = span{w.end, uint32(len(data)), uint32(xxhash.Sum64(data))}
	w.end += uint64(len(data))
	_, _ = w.output.Write(data) // Flush returns the error
}

// finish makes the pages durable, so that any later snapshot may name them.
func (w *pageWriter) finish() (*Pages, error) {
	if err := cmp.Or(w.output.Flush(), w.result.File.Sync()); err != nil {
		return nil, fmt.Errorf("write the pages of logs: %w", err)
	}
	return w.result, nil
}
