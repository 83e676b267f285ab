// Package exports tests cutlog export and its round trip with import, on real clusters.
package exports

import "github.com/civet-labs/cutlog/internal/testutil/campaigntest"

type (
	tree       = campaigntest.Tree
	gitFixture = campaigntest.GitFixture
)

const absent = campaigntest.Absent

var submodule = campaigntest.Submodule
