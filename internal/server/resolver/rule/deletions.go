package rule

import "github.com/civet-labs/cutlog/internal/protocol"

// deletionGenerationSize bounds the cache of recent deletions to a few megabytes.
const deletionGenerationSize = 1 << 16

// Adding more than maxCachedDeletionsPerChange deletions of one change would delay every later outcome.
const maxCachedDeletionsPerChange = 1 << 13

type deletion struct {
	position uint64
	log      protocol.LogID
}

// deletionCache remembers recent deletions, so that the usual conflict between
// an edit and a deletion names its winner without a read of the index.
type deletionCache struct {
	current, previous map[pathKey]deletion
}

func (c *deletionCache) add(key pathKey, value deletion) {
	if c.current == nil || len(c.current) >= deletionGenerationSize {
		c.previous, c.current = c.current, map[pathKey]deletion{}
	}
	c.current[key] = value
}

func (c *deletionCache) find(key pathKey) (deletion, bool) {
	value, found := c.current[key]
	if !found {
		value, found = c.previous[key]
	}
	return value, found
}
