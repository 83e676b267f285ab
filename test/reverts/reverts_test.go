// Package reverts tests the revert command on real clusters.
package reverts

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

type tree = campaigntest.Tree

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

var advisedCommandPattern = regexp.MustCompile("run `cutlog ([^`]+)`")

type fixture struct{ *campaigntest.Fixture }

// startFixture also makes the test parallel.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{campaigntest.StartCluster(t)}
}

func (f *fixture) readStore() tree { return gittest.ReadTree(f.T, f.CreateCheckout()) }

func generateLines(prefix string, lineCount int) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, "%s%d\n", prefix, index)
	}
	return text.String()
}
