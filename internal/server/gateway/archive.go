package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/gateway/spool"
)

const (
	maxArchiveBodyBytes = 16 << 20
	// statBatchSize paths are looked up at a time.
	statBatchSize = 16 << 10
)

func (c *call) serveTreeArchive() error {
	position, err := c.resolveAt(c.query.Get("at"))
	if err != nil {
		return err
	}
	return c.sendArchive(c.getScanMemory(), func(source *reader.Reader, after string) iter.Seq2[reader.File, error] {
		return source.WithStartAfter(after).ReadTree(c.request.Context(), position, c.query.Get("prefix"))
	})
}

func (c *call) servePathArchive() error {
	list := entryList{buffer: c.spool.NewBuffer()}
	defer list.buffer.Release()
	if err := c.statRequestedFiles(&list); err != nil {
		return err
	}
	needed := streamMemory{c.getPageShare(cluster.AllSlots), streamBytesPerGroup}
	return c.sendArchive(needed, func(source *reader.Reader, after string) iter.Seq2[reader.File, error] {
		return func(yield func(reader.File, error) bool) {
			for file, err := range source.ReadEntries(c.request.Context(), list.listEntriesAfter(after)) {
				if !yield(file, err) {
					return
				}
			}
			if list.err != nil {
				yield(reader.File{}, list.err)
			}
		}
	})
}

func (c *call) statRequestedFiles(list *entryList) error {
	var body struct {
		Paths       []string `json:"paths"`
		PathsBase64 [][]byte `json:"paths_base64"`
	}
	reserved, err := c.readJSON(c.writer, c.request, maxArchiveBodyBytes, &body)
	if err != nil {
		return err
	}
	defer reserved.release()
	if body.Paths == nil && body.PathsBase64 == nil {
		return apierror.New(apierror.InvalidArgument, "the body needs paths or paths_base64")
	}
	for _, path := range body.PathsBase64 {
		body.Paths = append(body.Paths, string(path))
	}
	slices.Sort(body.Paths)
	paths := slices.Compact(body.Paths)
	for _, path := range paths {
		if err := change.ValidatePath(path); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), c.timeout+reader.QueryGrace) // the body may have outlasted queryContext
	defer cancel()
	count := min(len(paths), statBatchSize)
	position, entries, err := c.reader.StatFilesAt(ctx, c.query.Get("at"), paths[:count])
	for err == nil {
		c.setPositionHeader(position)
		if err, paths = list.appendEntries(position, entries), paths[count:]; err != nil || len(paths) == 0 {
			break
		}
		count = min(len(paths), statBatchSize)
		entries, err = c.reader.StatFiles(ctx, position, paths[:count])
	}
	return err
}

// entryList holds sorted entries in the spool, in blocks of about one chunk.
type entryList struct {
	buffer *spool.Buffer
	blocks []entryBlock
	// err has ended an iteration.
	err error
}

type entryBlock struct {
	*io.SectionReader
	lastPath string
}

func (l *entryList) appendEntries(position uint64, entries []change.Entry) error {
	var encoded []byte
	for index := range entries {
		if err := reader.RequirePresent(entries[index], position); err != nil {
			return err
		}
		if encoded = codec.Append(encoded, &entries[index]); len(encoded) >= chunkBytes || index == len(entries)-1 {
			l.blocks = append(l.blocks, entryBlock{io.NewSectionReader(l.buffer, l.buffer.GetSize(), int64(len(encoded))), entries[index].Path})
			if err := l.buffer.Append(encoded); err != nil {
				return err
			}
			encoded = nil
		}
	}
	return nil
}

func (l *entryList) listEntriesAfter(after string) iter.Seq[change.Entry] {
	return func(yield func(change.Entry) bool) {
		for _, block := range l.blocks {
			if block.lastPath <= after || l.err != nil {
				continue
			}
			encoded := make([]byte, block.Size())
			for _, l.err = block.ReadAt(encoded, 0); len(encoded) > 0 && l.err == nil; {
				var entry change.Entry
				if encoded, l.err = codec.DecodePrefix(encoded, &entry); l.err == nil && entry.Path > after && !yield(entry) {
					return
				}
			}
		}
	}
}

// sendArchive responds with the files that listFiles yields after the path "".
func (c *call) sendArchive(needed streamMemory, listFiles func(source *reader.Reader, after string) iter.Seq2[reader.File, error]) error {
	fixedTime, timeError := reader.ParseArchiveTime(c.query.Get("mtime"))
	skipsUndecodable, skipError := parseParameter(c.query, "skip_undecodable", "true or false", strconv.ParseBool)
	if err := cmp.Or(timeError, skipError); err != nil {
		return err
	}
	var hasFiles atomic.Bool
	source := c.reader.WithoutLargeValues()
	if skipsUndecodable {
		source = source.WithUndecodableSkipped(func(change.Entry, error) { hasFiles.Store(true) })
	}
	forbidActiveContent(c.writer.Header())
	output := c.newStream("application/x-tar")
	archive, err := reader.NewArchiveWriter(output, fixedTime)
	if err != nil {
		return err
	}
	var lastPath string
	listRemaining := func() iter.Seq2[reader.File, error] { return listFiles(source, lastPath) }
	err = streamElements(output, needed, listRemaining, func(file reader.File) error {
		lastPath = file.Path
		hasFiles.Store(true)
		if file.Content != nil || file.Size == 0 {
			_, err := archive.WriteFile(file)
			return err
		}
		// The content is loaded first, so that a failure falls between two members.
		item, err := c.openContent(file.Entry)
		if skipsUndecodable && errors.Is(err, apierror.UndecodableContent) {
			return nil
		} else if err != nil {
			return err
		}
		if lacksContent, err := archive.WriteFile(file); err != nil || !lacksContent {
			item.Release()
			return err
		}
		return output.writeItem(item)
	})
	switch prefix := c.query.Get("prefix"); {
	case err == nil && prefix != "" && !hasFiles.Load():
		err = apierror.New(apierror.NotFound, "there is no directory %q at position %s", prefix, c.writer.Header().Get("Cutlog-Position"))
	case err == nil:
		err = cmp.Or(archive.Close(), output.flush(), output.body.flushToClient())
	case errors.Is(err, apierror.UndecodableContent) && output.hasStarted():
		// The client would retry a connection that is only aborted.
		writeError := cmp.Or(archive.WriteFailure(apierror.EncodeBody(err)), output.flush(), output.body.flushToClient())
		if writeError == nil && !c.request.ProtoAtLeast(1, 1) {
			return nil // the abort is a reset here, which would discard the unsent error
		}
	}
	return output.body.abortIfStarted(cmp.Or(output.waitForWrite(), err))
}
