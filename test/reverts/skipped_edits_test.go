package reverts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

func TestEditThatTwoRevertsNameIsRevertedAfterItsReapplication(t *testing.T) {
	f := startFixture(t)
	for _, way := range []string{"save", "revert"} {
		f.runSubtest(way, func(f *fixture) {
			arguments := []string{"revert", "--agent", "reverted", "--since", f.saveText("setup", "a-b-c")}
			f.saveText("reverted", "A-b-c")
			f.Run(arguments...)
			firstRevert := fmt.Sprint(f.GetHead())
			f.saveText("other", "a-b-C")
			f.saveText("reverted", "a-B-C")
			f.Run(arguments...)
			if way == "save" {
				f.saveText("other", "A-b-C")
			} else {
				f.Run("revert", firstRevert)
			}
			f.Run(arguments...)
			f.requireText("a-b-C")
		})
	}
}

func TestRevertOfARevertWorksTwice(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a-b")
	position := f.saveText("reverted", "A-b")
	f.Run("revert", position)
	firstRevert := fmt.Sprint(f.GetHead())
	f.Run("revert", firstRevert)
	f.Run("revert", position)
	f.saveText("other", "a-B")
	f.Run("revert", firstRevert)
	f.requireText("A-B")
}

func TestRepeatedRevertSkipsAnEditThatCancelsAnOlderOne(t *testing.T) {
	f := startFixture(t)
	arguments := []string{"revert", "--agent", "reverted", "--since", f.saveText("setup", "a-b-c-d")}
	f.saveText("reverted", "A-B-c-d")
	f.saveText("other", "A-B-C-d")
	cancellation := f.saveText("reverted", "a-B-C-d")
	f.Run(arguments...)
	f.saveText("other", "a-b-C-D")
	require.Len(t, f.runWithReport(0, arguments...).Skipped, 1)
	f.requireText("a-b-C-D")
	f.Run("revert", cancellation)
	f.requireText("A-b-C-D")
}

func TestRevertFindsAReapplicationAfterItsPlan(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"a": "1", "b": "1"})
	f.Run("revert", f.saveFiles("reverted", tree{"a": "2"}))
	f.saveFiles("reverted", tree{"b": "2"})
	plan := f.buildPlan(1, revert.Options{})
	f.saveFiles("other", tree{"a": "2"})
	require.NoError(t, plan.Save(testcluster.NewContext(t), ""))
	require.Equal(t, tree{"a": "1", "b": "1"}, f.readFiles())
}

func TestForcedRevertOfARedactedVersionKeepsLaterEdits(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a-b-c")
	position := f.saveText("reverted", "S-b-c")
	f.saveText("operator", "x-b-c")
	f.saveText("other", "x-b-C")
	f.Run("redact", "d/a", "--from", position, "--to", position, "--force")
	reasons, remedies := f.requireRefusal("revert", position)
	require.Equal(t, tree{"a": "unreadable"}, reasons)
	require.Len(t, remedies, 1)
	f.RunIn("", exitConflict, "revert", position, "--force")
	f.requireText("x-b-C")
}
