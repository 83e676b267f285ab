package logquery

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// The hedge delay is well above a healthy replica's time for the batch, so
	// that hedges add little load.
	baseHedgeDelay    = 20 * time.Millisecond
	hedgeDelayPerItem = 100 * time.Microsecond
	hedgeDelayPerByte = 20 * time.Nanosecond
	// It is also at least hedgeLatencyFactor times the moving average latency of about
	// latencySampleCount batches: when every replica is busy, hedges would triple their load.
	hedgeLatencyFactor = 3
	latencySampleCount = 4

	retryDelay = 50 * time.Millisecond
	// A batch fails after baseTimeout plus timeoutPerByte for each of its bytes.
	baseTimeout    = 30 * time.Second
	timeoutPerByte = time.Microsecond
)

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}

// batchRead is the read of one shard's items from any of its members.
type batchRead struct {
	client *Client
	// firstMember is an index in the shard, or anyMember.
	firstMember int
	locators    []change.Locator
	answers     []answer
	// pending lists the indexes that have no definite answer. Attempts share it, so it is replaced, never edited.
	pending []int
	// unstarted lists the members that may be tried next; running, those in flight, oldest first.
	unstarted, running []cluster.NodeID
	// lacking lists the members that answered without every pending item, out of serverCount.
	lacking     []cluster.NodeID
	serverCount int
	results     chan attemptResult
	lastError   error
	// lastLatency is that of the last attempt to finish.
	lastLatency time.Duration
}

// attemptResult has the answers for a prefix of indexes; err says why it is not all of them.
type attemptResult struct {
	node    cluster.NodeID
	indexes []int
	answers []answer
	err     error
	latency time.Duration
}

// readBatch returns a definite answer for each of one shard's locators.
func (c *Client) readBatch(ctx context.Context, firstMember int, locators []change.Locator) ([]answer, error) {
	read := &batchRead{
		client: c, firstMember: firstMember, locators: locators, answers: make([]answer, len(locators)),
		pending: make([]int, len(locators)), results: make(chan attemptResult),
	}
	var byteCount time.Duration
	for index := range locators {
		read.pending[index] = index
		byteCount += time.Duration(locators[index].Length)
	}
	ctx, unbind := c.dialer.BindContext(ctx)
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, baseTimeout+byteCount*timeoutPerByte)
	defer cancel()
	hedgeDelay := baseHedgeDelay + time.Duration(len(locators))*hedgeDelayPerItem + byteCount*hedgeDelayPerByte
	recent := &c.recentBatchLatency
	if IsPointRead(locators) {
		recent = &c.recentPointLatency
	}
	err := read.run(ctx, max(hedgeDelay, hedgeLatencyFactor*time.Duration(recent.Load())))
	if err == nil {
		average := recent.Load() // a lost update only drops a sample
		recent.Store(average + (int64(read.lastLatency)-average)/latencySampleCount)
	}
	return read.answers, err
}

func (b *batchRead) run(ctx context.Context, hedgeDelay time.Duration) error {
	b.listMembers()
	timer := time.NewTimer(retryDelay)
	defer timer.Stop()
	for {
		if len(b.unstarted) > 0 {
			b.startAttempt(ctx)
			timer.Reset(hedgeDelay)
		} else {
			timer.Reset(retryDelay)
		}
		select {
		case result := <-b.results:
			if err := b.mergeResult(result); err != nil || len(b.pending) == 0 {
				return err
			}
		case <-timer.C:
			if len(b.unstarted) == 0 {
				b.client.dialer.RefreshView()
				b.listMembers()
			}
		case <-ctx.Done():
			return errors.Join(b.newUnavailableError(), context.Cause(ctx))
		}
	}
}

// listMembers fills unstarted with the members that are not in flight, slow ones last.
// Draining servers follow, because one may hold the only copy of a record.
func (b *batchRead) listMembers() {
	servers := b.client.dialer.Views.Get().ListShardServers(b.locators[0].Shard)
	if b.serverCount = len(servers); b.serverCount == 0 {
		b.lastError = errors.New("the shard is not in the cluster view")
		return
	}
	rotateMembers := func(first uint32) []cluster.NodeID {
		first %= cluster.ReplicaCount
		return slices.Concat(servers[first:cluster.ReplicaCount], servers[:first])
	}
	if b.firstMember == anyMember {
		b.unstarted = b.client.dialer.OrderBySpeed(rotateMembers(b.client.rotation.Add(1)))
	} else {
		b.unstarted = rotateMembers(uint32(b.firstMember))
	}
	b.unstarted = append(b.unstarted, servers[cluster.ReplicaCount:]...)
	b.unstarted = slices.DeleteFunc(b.unstarted, func(member cluster.NodeID) bool { return slices.Contains(b.running, member) })
}

func (b *batchRead) startAttempt(ctx context.Context) {
	result := attemptResult{node: b.unstarted[0], indexes: b.pending}
	b.unstarted, b.running = b.unstarted[1:], append(b.running, result.node)
	go func() {
		start := time.Now()
		result.answers, result.err = b.client.requestItems(ctx, result.node, selectLocators(b.locators, result.indexes))
		result.latency = time.Since(start)
		select {
		case b.results <- result:
		case <-ctx.Done():
		}
	}()
}

// mergeResult takes an attempt's definite answers. It returns an error if no retry can succeed.
func (b *batchRead) mergeResult(result attemptResult) error {
	b.lastLatency = result.latency
	for offset, answer := range result.answers {
		if answer.status != StatusUnknown {
			b.answers[result.indexes[offset]] = answer
		}
	}
	b.pending = slices.DeleteFunc(slices.Clone(b.pending), func(index int) bool { return b.answers[index].status != 0 })
	runningIndex := slices.Index(b.running, result.node)
	if len(b.pending) == 0 {
		for _, overtaken := range b.running[:runningIndex] {
			b.client.dialer.MarkSlow(overtaken)
		}
		return nil
	}
	b.running = slices.Delete(b.running, runningIndex, runningIndex+1)
	if result.err != nil {
		b.client.dialer.MarkSlow(result.node)
		if !transport.IsRetryable(result.err) {
			return result.err
		}
		b.lastError = result.err
	} else if !slices.Contains(b.lacking, result.node) {
		b.lacking = append(b.lacking, result.node)
	}
	if len(b.lacking) >= b.serverCount {
		b.lastError = errors.New("every replica lacks the record or holds it damaged")
		return b.newUnavailableError()
	}
	return nil
}

func (b *batchRead) newUnavailableError() error {
	cause := "no answer"
	if b.lastError != nil {
		cause = b.lastError.Error()
	}
	locator := &b.locators[b.pending[0]]
	return apierror.New(apierror.Unavailable, "no log server of shard %d returned record %d of segment %d: %s",
		locator.Shard, locator.Sequence, locator.Segment, cause)
}

// requestItems asks one node. On an error it also returns the answers that preceded it.
func (c *Client) requestItems(ctx context.Context, node cluster.NodeID, locators []change.Locator) ([]answer, error) {
	body := codec.Append(nil, &Request{Locators: locators})
	response, err := c.dialer.Do(ctx, node, transport.Request{Method: http.MethodPost, Path: ContentPath, Body: body})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reader := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(reader)
	reader.Reset(response.Body)
	answers := make([]answer, 0, len(locators))
	for index := range locators {
		answer, err := readAnswer(reader, locators[index].Length)
		if err != nil {
			return answers, err
		}
		answers = append(answers, answer)
	}
	_, _ = reader.ReadByte() // only a body that was read to its end frees the connection for reuse
	return answers, nil
}
