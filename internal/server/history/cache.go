package history

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	cacheBytes = 64 << 20
	// A decoded block takes about memoryFactor times its encoding.
	memoryFactor = 5
	// cacheLifetime bounds how long the blocks of a resolver that has been outvoted remain in use.
	cacheLifetime = 3 * time.Second
)

// cachedBlock is decoded by its first reader, and then shared by all.
type cachedBlock struct {
	block.Bounds
	decode      func() (*block.Block, error)
	memoryBytes int
	expiry      time.Time
}

func newCachedBlock(encoded block.Encoded) *cachedBlock {
	decode := sync.OnceValues(func() (*block.Block, error) { return block.DecodeWithHashes(encoded.Data) })
	return &cachedBlock{encoded.Bounds, decode, memoryFactor * len(encoded.Data), time.Now().Add(cacheLifetime)}
}

// decodeWithProgress keeps the caller's request alive while a large block is decoded.
func (b *cachedBlock) decodeWithProgress(ctx context.Context) (*block.Block, error) {
	defer transport.ReportComputation(ctx, uint64(b.memoryBytes/memoryFactor))()
	return b.decode()
}

// blockCache holds the blocks that were fetched last. Those of different resolvers may overlap.
type blockCache struct {
	mutex          sync.Mutex
	byLastPosition *btreemap.BTreeMap[uint64, *cachedBlock]
	queue          []*cachedBlock
	memoryBytes    int
}

func (c *blockCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byLastPosition, c.queue, c.memoryBytes = btreemap.New[uint64, *cachedBlock](16, cmp.Compare), nil, 0
}

func (c *blockCache) addBlocks(blocks []*cachedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, added := range blocks {
		c.byLastPosition.ReplaceOrInsert(added.Through.Position, added)
		c.queue, c.memoryBytes = append(c.queue, added), c.memoryBytes+added.memoryBytes
	}
	for now := time.Now(); len(c.queue) > len(blocks) && (c.memoryBytes > cacheBytes || now.After(c.queue[0].expiry)); {
		oldest := c.queue[0]
		if _, current, _ := c.byLastPosition.Get(oldest.Through.Position); current == oldest {
			c.byLastPosition.Delete(oldest.Through.Position)
		}
		c.queue[0] = nil
		c.queue, c.memoryBytes = c.queue[1:], c.memoryBytes-oldest.memoryBytes
	}
}

// findBlock returns a block that has position, or nil.
func (c *blockCache) findBlock(position uint64) *cachedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, candidate := range c.byLastPosition.Ascend(btreemap.GE(position), btreemap.Max[uint64]()) {
		if !candidate.Contains(position) {
			break
		}
		if time.Now().Before(candidate.expiry) {
			return candidate
		}
	}
	return nil
}
