package checker

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// recordFile is an open record file.
type recordFile struct {
	*os.File
	agents []*agentState
}

func (f *recordFile) readPayload(header blockHeader, offset int64) ([]byte, error) {
	payload, err := io.ReadAll(io.NewSectionReader(f, offset, int64(header.Length)))
	if err == nil && crc32.ChecksumIEEE(payload) != header.Checksum {
		err = fmt.Errorf("record file %s: the block at offset %d fails its checksum", f.Name(), offset)
	}
	return payload, err
}

// blockCursor is the next observation of a block. The block is loaded only when
// the replay reaches its first position.
type blockCursor struct {
	observationCodec
	file      *recordFile
	header    blockHeader
	offset    int64
	isLoaded  bool
	remainder []byte
}

// advance decodes the next observation, and returns false at the block's end.
func (c *blockCursor) advance() (hasNext bool, err error) {
	if !c.isLoaded {
		c.isLoaded = true
		if c.remainder, err = c.file.readPayload(c.header, c.offset); err != nil {
			return false, err
		}
	}
	if len(c.remainder) == 0 {
		return false, nil
	}
	if c.remainder, err = codec.DecodePrefix(c.remainder, &c.observationCodec); err != nil {
		return false, fmt.Errorf("record file %s: block at offset %d: %w", c.file.Name(), c.offset, err)
	}
	if c.kind == saveObservation && int(c.agent) >= len(c.file.agents) {
		return false, fmt.Errorf("record file %s: agent index is %d, expected below %d", c.file.Name(), c.agent, len(c.file.agents))
	}
	return true, nil
}

// cursorHeap implements heap.Interface, lowest position first.
type cursorHeap []*blockCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].position < h[j].position }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*blockCursor)) }
func (h *cursorHeap) Pop() any {
	last := len(*h) - 1
	cursor := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return cursor
}

// recordMerger yields the observations of several record files by position.
type recordMerger struct {
	files   []*recordFile
	cursors cursorHeap
}

func (m *recordMerger) close() {
	for _, file := range m.files {
		file.Close()
	}
}

// addFile indexes the blocks of the file at path, and marks its agents as recorded.
func (m *recordMerger) addFile(path string, model *model) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	file := &recordFile{File: opened}
	m.files = append(m.files, file)
	magic := make([]byte, len(recordFileMagic))
	if _, err := io.ReadFull(file, magic); err != nil || string(magic) != recordFileMagic && string(magic) != firstRecordFileMagic {
		return fmt.Errorf("record file %s starts with %q, expected %q", path, magic, recordFileMagic)
	}
	for offset := int64(len(magic)); ; {
		var header blockHeader
		headerSize := int64(binary.Size(header))
		if err := binary.Read(io.NewSectionReader(file, offset, headerSize), binary.BigEndian, &header); err != nil {
			return fmt.Errorf("record file %s is truncated at offset %d: %w", path, offset, err)
		}
		offset += headerSize
		if header.Kind == agentBlock {
			names, err := file.readPayload(header, offset)
			for name := range strings.FieldsSeq(string(names)) {
				agent := model.ensureAgent(name)
				agent.isRecorded, file.agents = true, append(file.agents, agent)
			}
			return err
		}
		cursor := &blockCursor{file: file, header: header, offset: offset}
		cursor.position = header.FirstPosition
		heap.Push(&m.cursors, cursor)
		offset += int64(header.Length)
	}
}

// visitThrough consumes every observation at or below position. The agent is nil except for saves.
func (m *recordMerger) visitThrough(position uint64, visit func(*Observation, *agentState)) error {
	for len(m.cursors) > 0 && m.cursors[0].position <= position {
		cursor := m.cursors[0]
		switch {
		case !cursor.isLoaded:
		case cursor.kind == saveObservation:
			visit(&cursor.Observation, cursor.file.agents[cursor.agent])
		default:
			visit(&cursor.Observation, nil)
		}
		hasNext, err := cursor.advance()
		if err != nil {
			return err
		}
		if hasNext {
			heap.Fix(&m.cursors, 0)
		} else {
			heap.Pop(&m.cursors)
		}
	}
	return nil
}
