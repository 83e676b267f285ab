package puller

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// A read that precedes its content also fetches the other queued puts of that shard, if they are few. That
// call replaces the shard's next batch, and spares later reads theirs (journal/ordering-waits.md).
const maxPiggybackBytes = 128 << 10

// fetchedBatch has the queued puts that a read has taken. parts is nil if the read has failed.
type fetchedBatch struct {
	puts  []change.Entry
	parts []content.Part
}

// readWithQueue returns the parts of puts, or nil if the caller must read them alone. So a queued put fails no read.
func (p *Puller) readWithQueue(ctx context.Context, puts []change.Entry) []content.Part {
	queued, result := p.takeQueueForRead(puts)
	if result == nil {
		return nil
	}
	parts, err := p.readParts(ctx, listLocators(slices.Concat(puts, queued)))
	if err != nil {
		result <- fetchedBatch{puts: queued}
		return nil
	}
	result <- fetchedBatch{queued, parts[len(puts):]}
	return parts[:len(puts):len(puts)]
}

// takeQueueForRead empties the queue of the shard of the last of puts, unless result is nil. The queue's goroutine waits for result.
func (p *Puller) takeQueueForRead(puts []change.Entry) (queued []change.Entry, result chan fetchedBatch) {
	if len(puts) == 0 {
		return nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[puts[len(puts)-1].Locator.Shard]
	if queue == nil || queue.isFailing || len(queue.puts) == 0 || len(puts)+len(queue.puts) > protocol.MaxPointContentItems {
		return nil, nil
	}
	byteCount := int64(0)
	for index := range queue.puts {
		byteCount += GetFetchBytes(&queue.puts[index])
	}
	if byteCount > maxPiggybackBytes {
		return nil, nil
	}
	result = make(chan fetchedBatch, 1)
	select {
	case queue.reads <- result:
	default:
		return nil, nil
	}
	p.addToCounts(queue, -len(queue.puts))
	queued, queue.puts = queue.puts, nil
	return queued, result
}

// waitForBatch returns once no read has emptied queue for delay, or false at the end of the lifetime.
func (p *Puller) waitForBatch(queue *shardQueue, delay time.Duration) bool {
	for timer := time.NewTimer(delay); ; timer.Reset(delay) {
		select {
		case result := <-queue.reads:
			if !p.storeFetchedBatch(queue, result) {
				return p.lifetime.Err() == nil
			}
		case <-timer.C:
			return p.lifetime.Err() == nil
		case <-p.lifetime.Done():
			return false
		}
	}
}

// storeFetchedBatch returns the puts to queue unless it succeeds.
func (p *Puller) storeFetchedBatch(queue *shardQueue, result chan fetchedBatch) (isStored bool) {
	var batch fetchedBatch
	select {
	case batch = <-result:
	case <-p.lifetime.Done():
		return false
	}
	ctx, cancel := context.WithTimeout(p.lifetime, transport.PageTimeout)
	defer cancel()
	if batch.parts != nil && p.storeParts(ctx, batch.puts, batch.parts, nil, p.store.AddContent) == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, put := range batch.puts {
		p.pushPut(queue, put)
	}
	return false
}
