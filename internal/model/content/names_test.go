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

// The simulator repeats a seed with a new cache, whose evictions decide which saves are deltas.
func TestEqualOperationsEvictEqualNames(t *testing.T) {
	const versionCount = 2000
	listRetainedVersions := func(scope string) (versions []uint64) {
		table := newNameTable(versionCount / 4)
		for version := range uint64(versionCount) {
			table.setDescription(nameKey{scope, Name{Path: "f", Version: version}}, Description{})
		}
		for version := range uint64(versionCount) {
			if _, found := table.findDescription(nameKey{scope, Name{Path: "f", Version: version}}); found {
				versions = append(versions, version)
			}
		}
		return versions
	}
	retained := listRetainedVersions("first")
	require.GreaterOrEqual(t, len(retained), versionCount/4)
	require.Equal(t, retained, listRetainedVersions("second"))
}
