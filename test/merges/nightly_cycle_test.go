package merges

import (
	"fmt"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var exportDeliveries = map[string]func(*gitFixture, string){
	"merge": (*gitFixture).MergeBranch, "squash": (*gitFixture).SquashBranch, "no trailers": (*gitFixture).SquashWithoutTrailers,
}

func TestImportsAfterATakenExportAndACollectionHaveNoConflict(t *testing.T) {
	for name, take := range exportDeliveries {
		for _, options := range []string{"", " --prefix src"} {
			t.Run(name+options, func(t *testing.T) {
				text := campaigntest.GenerateLines("line", 20)
				f := campaigntest.StartGitFixture(t, tree{"src/exported": text, "src/edited": text, "src/late": text})
				f.SaveFiles("agent", tree{"src/exported": "draft\n" + text, "src/edited": "draft\n" + text, "src/late": "draft\n" + text})
				f.SaveFiles("agent", tree{"src/exported": "first\n" + text, "src/edited": "first\n" + text, "src/late": "first\n" + text})
				f.RunCommand(0, "export . --branch night"+options)
				take(f, "night")
				f.SaveFiles("agent", tree{"other": "1"})
				f.SaveFiles("agent", tree{"src/late": "second\nfirst\n" + text})
				f.CollectHistory()
				f.SaveFiles("agent", tree{"src/edited": "second\nfirst\n" + text})
				for index := range 2 {
					upstream := fmt.Sprintln("first\n"+text+"upstream", index)
					f.CommitEdits(tree{"src/exported": upstream, "src/edited": upstream, "src/late": upstream})
					f.RequireTreeAfterImport("", tree{
						"src/exported": upstream, "src/edited": "second\n" + upstream, "src/late": "second\n" + upstream, "other": "1",
					})
				}
			})
		}
	}
}

func TestCollectedRestoreConflictsUnlessItIsSettledAndEdited(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	good, bad := "good\n"+text, text+"bad\n"
	f := campaigntest.StartGitFixture(t, tree{"current": text, "edited": text, "unsettled": text})
	f.Run("revert", f.SaveFiles("agent", tree{"current": bad, "edited": bad}))
	f.SaveFiles("agent", tree{"other": "1"})
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	f.RunCommand(0, "import .")
	f.Run("revert", f.SaveFiles("agent", tree{"unsettled": bad}))
	f.CollectHistory()
	f.SaveFiles("agent", tree{"edited": good, "unsettled": good})
	f.CommitEdits(tree{"current": bad, "edited": text + "upstream\n", "unsettled": bad})
	f.RequireConflicts("current", "unsettled")
}

func TestKnownIssueCollectedPatchUndoesARevertAfterATakenExport(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text})
	f.SaveFiles("agent", tree{"other": "1"})
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	f.SaveFiles("agent", tree{"a": text + "bad\n"})
	f.SaveFiles("agent", tree{"a": "good\n" + text})
	f.CollectHistory()
	f.CommitEdits(tree{"a": text + "bad\n"})
	output, _ := f.RunShell("cutlog import .")
	knownissue.ExpectFailure(t, f.ReadStore()["a"] == "good\n"+text, "the import keeps the revert, or conflicts", output)
}
