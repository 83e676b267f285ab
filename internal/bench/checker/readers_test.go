package checker

import (
	"crypto/sha256"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// newLifecycleStore puts d/a at 1 and 3, deletes it at 5 and creates it again at 7. Even positions put d/b.
func newLifecycleStore() *memoryStore {
	store := newMemoryStore(nil)
	for position := uint64(1); position <= 8; position++ {
		path := []string{"d/b", "d/a"}[position%2]
		operation := change.Operation{Kind: change.Delete, Path: path, BaseVersion: store.trees[position-1][path].Version}
		if position != 5 {
			operation.Kind, operation.Size, operation.SHA256 = change.Put, position, sha256.Sum256(makeContent(position))
		}
		receipt := change.Receipt{Agent: "a0", Sequence: position, Outcome: change.Outcome{Status: change.StatusApplied}}
		store.publish(change.Published{Receipt: receipt, Header: change.Header{Operations: []change.Operation{operation}}})
	}
	return store
}

func TestHeadReadsBuildsAndFollowersAreVerified(t *testing.T) {
	store := newLifecycleStore()
	readVersion := func(seenPosition, version, size uint64) []Observation {
		return []Observation{ObserveHeadRead(seenPosition, "d/a", store.trees[version]["d/a"], makeContent(size))}
	}
	readAbsence := func(first, last uint64) []Observation { return []Observation{ObserveAbsence(first, last, "d/a")} }
	build := func(isArchive bool, extraByteCount uint64, paths ...string) []Observation {
		listing := Listing{IsArchive: isArchive}
		for _, path := range paths {
			listing.AddFile(store.trees[4][path], makeContent(store.trees[4][path].Size+extraByteCount))
		}
		return []Observation{listing.Observe(4, "d")}
	}
	follow := func(damage func(*change.Published), positions ...int) []Observation {
		follower := NewFollower(2)
		first := follower.Observe()
		for _, position := range positions {
			published := store.history[position-1]
			if published.Operations = slices.Clone(published.Operations); damage != nil && position == 4 {
				damage(&published)
			}
			follower.AddChange(&published)
		}
		follower.AddProgress(6)
		return []Observation{first, follower.Observe()}
	}
	for name, test := range map[string]struct {
		expected     ViolationKind
		observations []Observation
	}{
		"current version":                  {"", readVersion(4, 3, 3)},
		"version saved during the read":    {"", readVersion(1, 3, 3)},
		"version replaced before the read": {WrongRead, readVersion(3, 1, 1)},
		"version deleted before the read":  {WrongRead, readVersion(5, 3, 3)},
		"content of another version":       {WrongRead, readVersion(4, 3, 1)},
		"absent before the read":           {"", readAbsence(6, 8)},
		"deleted during the read":          {"", readAbsence(2, 5)},
		"deleted after the read":           {WrongRead, readAbsence(2, 4)},
		"never deleted again":              {WrongRead, readAbsence(7, math.MaxUint64)},
		"build":                            {"", build(false, 0, "d/a", "d/b")},
		"build with other content":         {WrongListing, build(false, 1, "d/a", "d/b")},
		"archive":                          {"", build(true, 0, "d/a", "d/b")},
		"archive with other content":       {WrongListing, build(true, 1, "d/a", "d/b")},
		"archive without a file":           {WrongListing, build(true, 0, "d/a")},
		"follower":                         {"", follow(nil, 3, 4, 5, 6)},
		"skipped change":                   {WrongFollow, follow(nil, 3, 5, 6)},
		"change skipped by progress":       {WrongFollow, follow(nil, 3, 4, 5)},
		"repeated change":                  {WrongFollow, follow(nil, 3, 4, 4, 5, 6)},
		"reordered changes":                {WrongFollow, follow(nil, 3, 5, 4, 6)},
		"change with another path":         {WrongFollow, follow(func(p *change.Published) { p.Operations[0].Path = "x" }, 3, 4, 5, 6)},
		"change with another outcome":      {WrongFollow, follow(func(p *change.Published) { p.Status++ }, 3, 4, 5, 6)},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := Verify(t.Context(), store, Options{RecordPaths: []string{writeRecords(t, nil, test.observations)}})
			require.NoError(t, err)
			if require.Equal(t, test.expected == "", result.Verified, result); !result.Verified {
				require.Equal(t, map[ViolationKind]uint64{test.expected: 1}, result.ViolationCounts)
			}
		})
	}
}

func TestRecordFileOfVersion1IsRead(t *testing.T) {
	s := newScenario(1)
	path := writeRecords(t, testAgents, s.observations)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(data, "cutlog records 1\n")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	result, err := Verify(t.Context(), newMemoryStore(s.changes), Options{RecordPaths: []string{path}})
	require.NoError(t, err)
	require.EqualValues(t, len(s.changes), result.SaveCount)
}
