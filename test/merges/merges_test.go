// Package merges tests how cutlog import merges upstream's changes with the agents' edits and reverts, on real clusters.
package merges

import "github.com/civet-labs/cutlog/internal/testutil/campaigntest"

type (
	tree       = campaigntest.Tree
	gitFixture = campaigntest.GitFixture
)

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)
