// Package campaign runs whole campaigns on real clusters: the tutorial, and seeded models of import, export and revert.
package campaign

import "github.com/civet-labs/cutlog/internal/testutil/campaigntest"

type (
	tree       = campaigntest.Tree
	gitFixture = campaigntest.GitFixture
)

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)
