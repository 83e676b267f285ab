package gateway

import (
	"cmp"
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
	"github.com/civet-labs/cutlog/internal/server/spool"
)

const (
	maxArchiveBodyBytes = 16 << 20
	// Paths are looked up in batches of statBatchBytes, at statEntryBytes and its length for each.
	statBatchBytes, statEntryBytes = 1 << 20, 128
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
	needed, err := c.statRequestedFiles(&list)
	if err != nil {
		return err
	}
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

// spoolRequestedPaths adds entries with only a Path to list, so that no memory for the body is held while the indexers are awaited.
// It returns the memory for reading them.
func (c *call) spoolRequestedPaths(list *entryList) (needed streamMemory, _ error) {
	var body struct {
		Paths       []string `json:"paths"`
		PathsBase64 [][]byte `json:"paths_base64"`
	}
	reserved, err := c.readJSON(c.writer, c.request, maxArchiveBodyBytes, &body)
	if err != nil {
		return needed, err
	}
	defer reserved.release()
	if body.Paths == nil && body.PathsBase64 == nil {
		return needed, apierror.New(apierror.InvalidArgument, "the body needs paths or paths_base64")
	}
	for _, path := range body.PathsBase64 {
		body.Paths = append(body.Paths, string(path))
	}
	slices.Sort(body.Paths)
	var slots cluster.SlotSet
	for paths := range slices.Chunk(slices.Compact(body.Paths), statBatchBytes/statEntryBytes) {
		entries := make([]change.Entry, len(paths))
		for index, path := range paths {
			if err := change.ValidatePath(path); err != nil {
				return needed, err
			}
			entries[index].Path = path
			slots.Add(cluster.GetPathSlot(path))
		}
		if err := list.appendEntries(entries); err != nil {
			return needed, err
		}
	}
	if !slots.IsEmpty() && c.views.Get().GetSlotOwner(slots.GetFirst()).Slots.ContainsAll(slots) {
		return c.getPageMemory(slots.GetFirst()), nil
	}
	return streamMemory{c.getPageShare(cluster.AllSlots), streamBytesPerGroup}, nil
}

// statRequestedFiles fills list, and returns the memory for reading its files.
func (c *call) statRequestedFiles(list *entryList) (streamMemory, error) {
	requested := entryList{buffer: c.spool.NewBuffer()}
	defer requested.buffer.Release()
	needed, err := c.spoolRequestedPaths(&requested)
	if err != nil {
		return needed, err
	}
	reserved, err := needed.budget.reserve(c.request.Context(), needed.byteCount)
	if err != nil {
		return needed, err
	}
	defer reserved.release()
	var paths []string
	at, byteCount := c.query.Get("at"), 0
	for entry := range requested.listEntriesAfter("") {
		if byteCount >= statBatchBytes {
			if at, err = c.statBatch(list, at, paths); err != nil {
				return needed, err
			}
			paths, byteCount = paths[:0], 0
		}
		paths, byteCount = append(paths, entry.Path), byteCount+statEntryBytes+len(entry.Path)
	}
	_, err = c.statBatch(list, at, paths)
	return needed, cmp.Or(requested.err, err)
}

// statBatch adds the entries of paths to list, and returns the position that at names, in decimal.
func (c *call) statBatch(list *entryList, at string, paths []string) (string, error) {
	position, entries, err := c.reader.WithBoundedCalls().StatFilesAt(c.request.Context(), at, paths)
	if err != nil {
		return "", err
	}
	c.setPositionHeader(position)
	for index := range entries {
		if err := reader.RequirePresent(entries[index], position); err != nil {
			return "", err
		}
	}
	return strconv.FormatUint(position, 10), list.appendEntries(entries)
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

func (l *entryList) appendEntries(entries []change.Entry) error {
	var encoded []byte
	for index := range entries {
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

// sendArchive responds with the files that listFiles yields after the parameter start_after.
func (c *call) sendArchive(needed streamMemory, listFiles func(source *reader.Reader, after string) iter.Seq2[reader.File, error]) error {
	fixedTime, timeError := reader.ParseArchiveTime(c.query.Get("mtime"))
	skipsUndecodable, skipError := c.parseBool("skip_undecodable")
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
	lastPath, isInsideMember := c.query.Get("start_after"), false
	listRemaining := func() iter.Seq2[reader.File, error] { return listFiles(source, lastPath) }
	err = streamElements(output, needed, listRemaining, func(file reader.File) error {
		lastPath = file.Path
		hasFiles.Store(true)
		if file.Content != nil || file.Size == 0 {
			_, err := archive.WriteFile(file)
			isInsideMember = err != nil
			return err
		}
		// The content is loaded first, so that a failure falls between two members.
		item, err := c.openContent(file.Entry)
		if skipsUndecodable && apierror.IsUnreadable(err) {
			return nil
		} else if err != nil {
			return err
		}
		lacksContent, err := archive.WriteFile(file)
		if lacksContent {
			err = output.writeItem(item)
		} else {
			item.Release()
		}
		isInsideMember = err != nil
		return err
	})
	switch prefix := c.query.Get("prefix"); {
	case err == nil && prefix != "" && !hasFiles.Load() && !c.query.Has("start_after"):
		err = apierror.New(apierror.NotFound, "there is no directory %q at position %s", prefix, c.writer.Header().Get("Cutlog-Position"))
	case err == nil:
		err = cmp.Or(archive.Close(), output.flush(), output.body.flushToClient())
	case !isInsideMember && !output.hasLostOverflow && output.hasStarted():
		// tar accepts a stream that ends between two members. Inside a member, the error would pass for content.
		writeError := cmp.Or(archive.WriteFailure(apierror.EncodeBody(c.maskDenial(err))), output.flush(), output.body.flushToClient())
		if writeError == nil && apierror.IsUnreadable(err) && !c.request.ProtoAtLeast(1, 1) {
			return nil // the abort is a reset here, which would discard the unsent error
		}
	}
	return output.body.abortIfStarted(cmp.Or(output.waitForWrite(), err))
}
