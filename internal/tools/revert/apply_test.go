package revert

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestLargeRevertIsDividedBetweenGroups(t *testing.T) {
	plan := &Plan{groups: pathGroups{"a/new": "a/old", "b/new": "b/old", "c/new": "c/old", "c/older": "c/old"}}
	var pending []Restoration
	for _, path := range []string{"a/new", "b/new", "c/new"} {
		pending = append(pending, Restoration{Current: client.Entry{Path: path, Version: 2}})
	}
	for _, path := range []string{"a/old", "b/old", "c/old", "c/older"} {
		pending = append(pending, Restoration{client.Entry{Path: path}, client.Entry{Version: 1, Size: change.MaxChangeBytes/2 + 1}})
	}
	plan.sortByGroup(pending)
	var changes [][]string
	for len(pending) > 0 {
		var paths []string
		for _, restoration := range pending[:plan.countNextChange(pending)] {
			paths = append(paths, restoration.Current.Path)
		}
		changes, pending = append(changes, paths), pending[len(paths):]
	}
	require.Equal(t, [][]string{{"a/old", "a/new"}, {"b/old", "b/new"}, {"c/old"}, {"c/older", "c/new"}}, changes)
}
