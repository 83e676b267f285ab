package logstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A replacement leaves the replaced record in its file. If the replacement is lost, a scan finds the
// replaced record as the newest copy. The next record shows that: it was written later, and does not continue it.

// brokenLink is an entry that does not continue the copy of its predecessor that a scan found before it.
type brokenLink struct {
	segment protocol.SegmentID
	// expected is the predecessor's sequence, and the hash that the entry requires of it.
	expected           protocol.Prefix
	fileNumber, offset uint32
}

// Code implements codec.Value.
func (l *brokenLink) Code(c *codec.Coder) {
	codec.Uint(c, &l.segment)
	codec.Uint(c, &l.expected.Last)
	codec.Uint(c, &l.expected.Hash)
	codec.Uint(c, &l.fileNumber)
	codec.Uint(c, &l.offset)
}

func (l *brokenLink) makeKey() []byte {
	return bigEndian.AppendUint32(bigEndian.AppendUint32(bigEndian.AppendUint64([]byte{brokenLinkRowTag}, l.segment), l.fileNumber), l.offset)
}

// brokenLinks has every brokenLink that a scan has found, including those that a repair has resolved.
type brokenLinks struct {
	// bySegment maps a segment ID to an immutable []brokenLink. One goroutine writes it.
	bySegment sync.Map
}

func (b *brokenLinks) listLinks(segment protocol.SegmentID) []brokenLink {
	value, _ := b.bySegment.Load(segment)
	links, _ := value.([]brokenLink)
	return links
}

func (b *brokenLinks) addLink(link brokenLink) {
	if links := b.listLinks(link.segment); !slices.Contains(links, link) {
		b.bySegment.Store(link.segment, append(slices.Clip(links), link))
	}
}

func (b *brokenLinks) loadRows(source *index) error {
	return source.visitRows(brokenLinkRowTag, func(_, value []byte) error {
		var link brokenLink
		err := codec.Decode(value, &link)
		if err == nil {
			b.addLink(link)
		}
		return err
	})
}

// linkChecker finds broken links in the files of one recovery, which it takes in ascending order.
type linkChecker struct {
	store *Store
	// lastRecords has each segment's last scanned record. It spares nearly every record a lookup.
	lastRecords map[protocol.SegmentID]protocol.Prefix
	// hasLoss means that a file, or a part of one, was missing.
	hasLoss bool
}

func newLinkChecker(store *Store) *linkChecker {
	return &linkChecker{store: store, lastRecords: map[protocol.SegmentID]protocol.Prefix{}}
}

func (c *linkChecker) checkFile(table *fileTable, result *scanResult) {
	reader, number := c.store.NewReader(), table.file.number
	defer reader.Close()
	reader.tables = append(slices.Clip(reader.tables), table)
	c.hasLoss = c.hasLoss || len(result.gaps) > 0 || result.readError != nil || number > 1 && findFile(reader.files, number-1) == nil
	for index, entry := range result.entries {
		link := brokenLink{entry.segment, protocol.Prefix{Last: entry.sequence - 1, Hash: result.links[index].Previous}, number, entry.offset}
		last, isKnown := c.lastRecords[entry.segment]
		c.lastRecords[entry.segment] = protocol.Prefix{Last: entry.sequence, Hash: result.links[index].Hash}
		if link.expected.Hash != 0 && last != link.expected && (isKnown || c.hasLoss) && reader.isLinkBroken(link) {
			table.brokenLinks = append(table.brokenLinks, link)
			c.store.brokenLinks.addLink(link)
		}
	}
}

// isLinkBroken reports whether the newest copy of the predecessor precedes the entry of link, and has another hash.
func (r *Reader) isLinkBroken(link brokenLink) bool {
	found, err := r.locateRecord(recordID{link.segment, link.expected.Last})
	if err != nil || cmp.Or(cmp.Compare(found.file.number, link.fileNumber), cmp.Compare(found.offset, link.offset)) > 0 {
		return false
	}
	input, err := r.openFile(found.file)
	if err != nil {
		return false
	}
	defer input.release()
	var data [prefixBytes + linkBytes]byte
	count, _ := input.ReadAt(data[:], int64(found.offset)) // a partial prefix is not intact
	prefix, isIntact := parseEntryPrefix(data[:count], found.file.salt, int64(found.offset))
	return isIntact && !prefix.link.Hash.Matches(link.expected.Hash)
}

// findLastSuperseded returns the last sequence at which segment has a replaced record as its newest copy, or 0.
// Any earlier record may be one too.
func (r *Reader) findLastSuperseded(segment protocol.SegmentID) (last uint64) {
	for _, link := range r.store.brokenLinks.listLinks(segment) {
		if link.expected.Last > last && r.isLinkBroken(link) {
			last = link.expected.Last
		}
	}
	return last
}

// locateChainedRecord is locateRecord for reads that have no hash to compare the record with.
func (r *Reader) locateChainedRecord(id recordID) (recordLocation, error) {
	if id.sequence <= r.findLastSuperseded(id.segment) && id.sequence > 0 {
		return recordLocation{}, fmt.Errorf("record %d of segment %d may be one that was replaced: %w", id.sequence, id.segment, ErrDamaged)
	}
	return r.locateRecord(id)
}
