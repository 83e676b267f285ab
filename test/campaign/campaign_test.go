// Package campaign tests the commands from git import to git export, on real clusters.
package campaign

import (
	"fmt"
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

type tree = campaigntest.Tree

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

var submodule = campaigntest.Submodule

// fixture lets this package add methods.
type fixture struct{ *campaigntest.Fixture }

// startFixture also makes the test parallel.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startCluster(t)
}

func startCluster(t *testing.T) *fixture { return &fixture{campaigntest.StartCluster(t)} }

func generateLines(prefix string, lineCount int) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, "%s%d\n", prefix, index)
	}
	return text.String()
}
