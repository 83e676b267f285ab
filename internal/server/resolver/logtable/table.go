package logtable

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// DefaultGenerationLength exceeds the number of agents that save at one time. Two generations take about 22 MiB.
const DefaultGenerationLength = 1 << 16

// Log is the state of one agent's log after its last published change. The zero value has no change.
type Log struct {
	Agent    string
	Sequence uint64
	Position uint64
	Applied  bool
	Activity agents.Activity
}

// The flags of an encoded Log. Releases before cluster version 5 stored only the first.
const appliedFlag, activityFlag uint8 = 1, 2

// Code implements codec.Value.
func (l *Log) Code(c *codec.Coder) {
	c.String(&l.Agent)
	codec.Uint(c, &l.Sequence)
	codec.Uint(c, &l.Position)
	var flags uint8
	if l.Applied {
		flags |= appliedFlag
	}
	if l.Activity != (agents.Activity{}) {
		flags |= activityFlag
	}
	if codec.Uint(c, &flags); c.IsDecoding() {
		l.Applied, l.Activity = flags&appliedFlag != 0, agents.Activity{}
	}
	if flags&activityFlag != 0 {
		l.Activity.Code(c)
	}
}

// Table is safe for concurrent use. The zero value is empty.
//
// A failure is permanent, and a log that cannot be read is returned as the zero value. So a caller must check GetError
// before it publishes anything that depends on a log.
type Table struct {
	// writeMutex is held while pages are written.
	writeMutex sync.Mutex

	// mutex is never held during I/O. A log's state is in the first of current, previous and pages that has it.
	mutex sync.Mutex
	// previous is immutable.
	current, previous map[protocol.LogID]Log
	pages             *Pages
	err               error
	// maxID is the highest that was put.
	maxID protocol.LogID
}

// Find reports false if only the disk has the log.
func (t *Table) Find(id protocol.LogID) (_ Log, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.find(id)
}

func (t *Table) find(id protocol.LogID) (Log, bool) {
	log, found := t.current[id]
	if !found {
		log, found = t.previous[id]
	}
	return log, found || t.err != nil || !t.pages.hasPage(getPageIndex(id))
}

// Get reads the disk if necessary.
func (t *Table) Get(id protocol.LogID) Log {
	for {
		if log, isKnown := t.Find(id); isKnown {
			return log
		}
		t.Load(slices.Values([]protocol.LogID{id}))
	}
}

// Put replaces the state of a log.
func (t *Table) Put(id protocol.LogID, log Log) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.put(id, log)
}

func (t *Table) put(id protocol.LogID, log Log) {
	if t.current == nil {
		t.current = map[protocol.LogID]Log{}
	}
	t.current[id], t.maxID = log, max(t.maxID, id)
}

// Load brings logs into memory, and reads each page once. It skips those that a concurrent eviction may have changed.
func (t *Table) Load(ids iter.Seq[protocol.LogID]) {
	var missing []protocol.LogID
	t.mutex.Lock()
	pages := t.pages
	for id := range ids {
		if _, isKnown := t.find(id); !isKnown {
			missing = append(missing, id)
		}
	}
	t.mutex.Unlock()
	for index, pageIDs := range groupByPage(missing) {
		stored, err := pages.readPage(index)
		t.mutex.Lock()
		t.err = cmp.Or(t.err, err)
		for _, id := range pageIDs {
			if _, isKnown := t.find(id); !isKnown && t.pages == pages {
				t.put(id, stored[id%pageLength])
			}
		}
		t.mutex.Unlock()
	}
}

// CheckNext fails the table unless sequence continues the log.
func (t *Table) CheckNext(id protocol.LogID, sequence uint64) {
	if expected := t.Get(id).Sequence + 1; sequence != expected {
		t.recordFailure(fmt.Errorf("%w: log %d continues at sequence %d, expected %d", codec.ErrMalformed, id, sequence, expected))
	}
}

func (t *Table) recordFailure(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.err = cmp.Or(t.err, err)
}

// GetError returns the first failure, which wraps codec.ErrMalformed, or nil.
func (t *Table) GetError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err
}

// GetPages returns the logs on disk, or nil.
func (t *Table) GetPages() *Pages {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pages
}

// SetPages completes a table that was read from a snapshot.
func (t *Table) SetPages(pages *Pages) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pages = pages
}

// Evict moves the previous generation to the disk if generationLength logs have been used since. After an error they stay in memory.
// It calls createFile for the first pages, and when most of the file is obsolete.
func (t *Table) Evict(generationLength int, createFile func() (File, error)) (err error) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.mutex.Lock()
	evicted, pages := t.previous, t.pages
	isDue := t.err == nil && (len(t.current) >= generationLength || len(evicted) > 2*generationLength)
	t.mutex.Unlock()
	if !isDue {
		return nil
	}
	if len(evicted) > 0 && pages.needsNewFile() {
		pages, err = t.copyPages(pages, createFile)
	}
	if len(evicted) > 0 && err == nil {
		pages, err = t.appendLogs(pages, evicted)
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current, t.previous, t.pages = nil, t.current, pages
	return nil
}

// MovePages copies the pages to a new file.
func (t *Table) MovePages(createFile func() (File, error)) error {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	pages, err := t.copyPages(t.GetPages(), createFile)
	if err == nil {
		t.SetPages(pages)
	}
	return err
}

func (t *Table) copyPages(pages *Pages, createFile func() (File, error)) (*Pages, error) {
	file, err := createFile()
	if err != nil {
		return nil, err
	}
	output := newPageWriter(&Pages{File: file})
	for index := range pages.getPageCount() {
		data, err := pages.readData(index)
		if err != nil {
			t.recordFailure(err)
			return nil, err
		}
		output.addPage(index, data)
	}
	return output.finish()
}

func (t *Table) appendLogs(pages *Pages, logs map[protocol.LogID]Log) (*Pages, error) {
	output := newPageWriter(pages)
	for index, ids := range groupByPage(slices.Collect(maps.Keys(logs))) {
		stored, err := pages.readPage(index)
		if err != nil {
			t.recordFailure(err)
			return nil, err
		}
		previous := *stored
		for _, id := range ids {
			stored[id%pageLength] = logs[id]
		}
		if *stored != previous {
			output.addPage(index, codec.Append(nil, stored))
		}
	}
	return output.finish()
}

// View is the immutable content of a table at one moment.
type View struct {
	// Pages is nil if all logs are in memory.
	Pages             *Pages
	current, previous map[protocol.LogID]Log
}

// TakeView copies only the current generation. It fails if the table has.
func (t *Table) TakeView() (View, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return View{t.pages, maps.Clone(t.current), t.previous}, t.err
}

// Entry is a log with its ID.
type Entry struct {
	ID protocol.LogID
	Log
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	codec.Uint(c, &e.ID)
	e.Log.Code(c)
}

// ListResidentLogs returns the logs in memory that have a change, in the order of those changes.
func (v View) ListResidentLogs() (entries []Entry) {
	resident := map[protocol.LogID]Log{}
	maps.Copy(resident, v.previous)
	maps.Copy(resident, v.current)
	for id, log := range resident {
		if log.Position != 0 {
			entries = append(entries, Entry{id, log})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return entries
}
