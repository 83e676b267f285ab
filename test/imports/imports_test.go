// Package imports tests cutlog import of directories and repositories, and interrupted imports, on real clusters.
package imports

import "github.com/civet-labs/cutlog/internal/testutil/campaigntest"

type (
	tree       = campaigntest.Tree
	gitFixture = campaigntest.GitFixture
)

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

var submodule = campaigntest.Submodule
