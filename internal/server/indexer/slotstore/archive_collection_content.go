package slotstore

import (
	"cmp"
	"fmt"
	"iter"
	"sort"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// selfContainedFlag marks the generation of a layer that step 3 wrote. Such a layer has an object of its own, one record for each put
// that was retained, and the base of each of its deltas. So it has nothing expired while the number of those puts is unchanged.
const selfContainedFlag = 1 << 63

// listRetainedPuts yields the puts in positions, which are below the oldest, that some retained tree has.
func (c *collector) listRetainedPuts(rows tableList, positions positionRange) iter.Seq[protocol.SlotRow] {
	return func(yield func(protocol.SlotRow) bool) {
		for row := range selectRecords(c.listMergedRecords(rows), positions) {
			if row.name[0] != fileSpace || row.isRemoval() {
				continue
			}
			put := *c.decodeRow(c.set, string(row.name[1:]), row)
			if c.err = cmp.Or(c.err, c.pacer.addWork(maxRowValueBytes)); c.isRetained(c.set, c.retention, put.Key, put.Position) && !yield(put) {
				return
			}
		}
	}
}

// layerUsage describes the retained puts with content in the positions of one layer.
type layerUsage struct{ putCount, fileBytes uint64 }

// collectContent is step 3. Only the retained versions cost anything, so they count against the budget.
func (c *collector) collectContent(rows, layers tableList) (isDone bool, _ error) {
	usages := make([]layerUsage, len(layers))
	for put := range c.listRetainedPuts(rows, layers.getRange()) {
		if usage := &usages[sort.Search(len(layers), func(index int) bool { return layers[index].First <= put.Position })]; put.Size > 0 {
			usage.putCount, usage.fileBytes = usage.putCount+1, usage.fileBytes+max(min(put.Size, maxPartBytes), uint64(put.Locator.Length))
		}
	}
	needsRewrite := func(index int) bool {
		layer := layers[index]
		return !c.isCollected(layer) && (!layer.isSelfContained || layer.RecordCount != usages[index].putCount)
	}
	c.position = c.retention.Oldest // selects the snapshot of content
	for index := 0; index < len(layers) && c.err == nil; {
		if !needsRewrite(index) {
			index++
			continue
		} else if c.job.remainingBytes <= 0 {
			return false, nil
		}
		// The run also takes the unchanged layers of about its own size, or each collection would leave one more.
		first, runBytes := index, uint64(0)
		for ; index < len(layers) && c.job.remainingBytes > 0; index++ {
			if !needsRewrite(index) && layers[index].Size > min(2*runBytes, c.store.limits.layerBytes) {
				break
			}
			runBytes += layers[index].Size / max(layers[index].RecordCount, 1) * usages[index].putCount
			c.job.remainingBytes -= int64(usages[index].fileBytes)
		}
		run := layers[first:index]
		if err := c.replaceLayers(run, c.listRetainedContent(rows, run.getRange())); err != nil {
			return false, err
		}
	}
	return c.err == nil, c.err
}

// listRetainedContent yields the records of a self-contained layer.
func (c *collector) listRetainedContent(rows tableList, positions positionRange) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		encoder := retainedEncoder{collector: c}
		var put *protocol.SlotRow
		yieldPut := func(next *protocol.SlotRow) bool {
			if put == nil {
				return true
			}
			value := encoder.encodePut(put, next)
			return c.err == nil && yield(&record{appendName(nil, contentSpace, put.Key), put.Position, value})
		}
		for next := range c.listRetainedPuts(rows, positions) {
			if next.Size == 0 {
				continue
			} else if !yieldPut(&next) {
				return
			}
			put = &next
		}
		yieldPut(nil)
	}
}

// retainedEncoder encodes the puts of one layer in the order of its records, in which each path has its newest version first.
type retainedEncoder struct {
	*collector
	// chain has the deltas since the last whole copy.
	chain content.ChainSize
	// decoded is the content of decodedID.
	decodedID putID
	decoded   []byte
}

// encodePut returns the content value of put. next is the put of the following record, or nil.
func (e *retainedEncoder) encodePut(put, next *protocol.SlotRow) []byte {
	if delta := e.encodeDelta(put, next); delta.Data != nil {
		if e.chain = e.chain.AddParts([]content.Part{delta}); !e.chain.ExceedsLogLimit(int(put.Size)) {
			return codec.Append(nil, &contentValue{delta, next.Position})
		}
	}
	e.chain = content.ChainSize{}
	if value := e.encodeWholeCopy(e.set, put.Key, put.Position); value != nil {
		return value
	}
	return e.copyUndecodable(put)
}

// encodeDelta returns put as a delta on base, or the zero value. The result is valid until the next lookup.
// The file that exists at the oldest position stays whole, because later deltas begin there, and indexers cache only a whole copy of it.
func (e *retainedEncoder) encodeDelta(put, base *protocol.SlotRow) content.Part {
	if base == nil || base.Key != put.Key || max(put.Size, base.Size) > content.MaxDeltaFileBytes {
		return content.Part{}
	}
	if live := e.findFile(e.set, put.Key, e.retention.Oldest); live != nil && live.Position == put.Position {
		return content.Part{}
	}
	for link := range e.listChain(e.set, put.Key, put.Position) {
		if link.source != nil && link.Encoding == change.EncodingBaseDelta && link.baseVersion == base.Position {
			return link.Part
		}
		break
	}
	if !content.IsDeltaSize(int(put.Size)) {
		return content.Part{}
	}
	if data := e.decodePut(put); data != nil {
		return content.EncodeDeltaPart(e.decodePut(base), data)
	}
	return content.Part{}
}

// decodePut returns nil unless the content of put decodes.
func (e *retainedEncoder) decodePut(put *protocol.SlotRow) []byte {
	if id := (putID{put.Key, put.Position}); id != e.decodedID {
		e.decodedID, e.decoded = id, nil
		stored, decoder := e.decodeChain(e.set, id.path, id.version)
		var value contentValue
		if decoder != nil {
			e.decoded = decoder.GetContent()
		} else if stored != nil && codec.Decode(stored, &value) == nil && !value.IsTombstone() {
			e.decoded, _ = content.DecodeParts(new(put.GetEntry()), nil, []content.Part{value.Part}) // a broken writer's put stays as it is
		}
	}
	return e.decoded
}

// copyUndecodable returns the stored bytes of a put that a broken writer saved. If instead the archive lacks them, the collection stops.
func (c *collector) copyUndecodable(put *protocol.SlotRow) (value []byte) {
	for link := range c.listChain(c.set, put.Key, put.Position) {
		if link.source == nil && link.entry.Size > 0 && value == nil {
			c.err = cmp.Or(c.err, fmt.Errorf("the archive lacks the content of %q at version %d", put.Key, link.version))
		} else if value == nil {
			value = codec.Append(nil, &link.contentValue)
		}
	}
	return value
}
