package content

import (
	"math/rand/v2"
	"testing"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/stretchr/testify/require"
)

func TestNameBucketEvictsTheLeastRecentlyUsed(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), newNameTable(0)
	model := mustConstruct(simplelru.NewLRU[nameKey, Description](namesPerBucket, nil))
	for step := range 50_000 {
		// The keys drift, so that some in the bucket have equal tags.
		key := nameKey{Name: Name{Path: "f", Version: uint64(step/100 + random.IntN(2*namesPerBucket))}}
		if description := (Description{Version: uint64(step)}); random.IntN(2) == 0 {
			table.setDescription(key, description)
			model.Add(key, description)
			continue
		}
		expected, isExpected := model.Get(key)
		actual, found := table.findDescription(key)
		require.Equal(t, isExpected, found)
		require.Equal(t, expected, actual)
	}
}
