package reverts

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

func (f *fixture) saveText(agent, letters string) (position string) {
	return f.saveFiles(agent, tree{"a": expandLines(letters)})
}

func (f *fixture) requireText(letters string) {
	f.T.Helper()
	require.Equal(f.T, tree{"a": expandLines(letters)}, f.readFiles())
}

func TestRepeatedRevertUndoesEachEditOnce(t *testing.T) {
	f := startFixture(t)
	for _, saver := range []string{"revert", "reverted"} {
		f.runSubtest("as-"+saver, func(f *fixture) {
			arguments := []string{"revert", "--as", saver, "--agent", "reverted", "--since", f.saveText("setup", "axxbcd")}
			position := f.saveText("reverted", "axbcd")
			f.Run(arguments...)
			// A second merge would align the repeated line differently, and add it again.
			f.saveText("other", "ayxxbcd")
			require.Len(f.T, f.runWithReport(0, arguments...).Skipped, 1)
			require.Contains(f.T, f.RunIn("", 0, "revert", position, "--as", saver).Stderr, "reverted before")
			f.requireText("ayxxbcd")
			f.saveText("reverted", "ayxxbcD")
			f.Run(arguments...)
			f.requireText("ayxxbcd")
		})
	}
}

func TestRevertOfAnAgentSkipsAChangeThatWasRevertedAlone(t *testing.T) {
	f := startFixture(t)
	since := f.saveText("setup", "a-b-c")
	f.saveText("reverted", "A-b-c")
	middle := f.saveText("reverted", "A-B-c")
	f.saveText("reverted", "A-B-C")
	f.Run("revert", middle)
	f.requireText("A-b-C")
	f.Run("revert", "--agent", "reverted", "--since", since)
	f.requireText("a-b-c")
}

func TestChangesAreRevertedOneByOne(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a")
	first, second := f.saveText("first", "b"), f.saveText("second", "c")
	f.Run("revert", second)
	f.Run("revert", first)
	f.requireText("a")
}

func TestChangeThatWasAppliedAgainIsRevertedAgain(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a-b")
	position := f.saveText("reverted", "A-b")
	f.Run("revert", position)
	f.Run("revert", fmt.Sprint(f.GetHead()))
	f.saveText("other", "A-B")
	f.Run("revert", position)
	f.requireText("a-B")

	f.saveText("other", "A-b")
	f.Run("revert", position)
	f.requireText("a-b")
}

func TestReappliedChangeIsRevertedAfterOtherEdits(t *testing.T) {
	f := startFixture(t)
	for name, texts := range map[string]struct{ reverted, reapplied, expected string }{
		"replacement": {"A-b-c", "A-b-C", "a-b-C"},
		"insertion":   {"ax-b-c", "ax-b-C", "a-b-C"},
		"deletion":    {"-b-c", "-b-C", "a-b-C"},
	} {
		f.runSubtest(name, func(f *fixture) {
			f.saveText("setup", "a-b-c")
			position := f.saveText("reverted", texts.reverted)
			f.Run("revert", position)
			f.saveText("other", texts.reapplied)
			f.Run("revert", position)
			f.requireText(texts.expected)
			require.Len(f.T, f.runWithReport(0, "revert", position).Skipped, 1)
		})
	}
}

func TestReappliedChangeIsRevertedAfterAnotherRevertOfItsFile(t *testing.T) {
	f := startFixture(t)
	since := f.saveText("setup", "a-b-c")
	first, second := f.saveText("reverted", "A-b-c"), f.saveText("reverted", "A-B-c")
	f.Run("revert", first)
	f.Run("revert", second)
	f.saveText("other", "A-b-C")
	f.Run("revert", "--agent", "reverted", "--since", since)
	f.requireText("a-b-C")
}

func TestSelectedChangesAndRevertsDoNotCountAsReapplying(t *testing.T) {
	f := startFixture(t)
	arguments := []string{"revert", "--agent", "reverted", "--since", f.saveText("setup", "a-b")}
	f.saveText("reverted", "A-b")
	f.Run("revert", f.saveText("reverted", "a-b"))
	f.Run(arguments...)
	f.saveText("other", "a-B")
	require.Empty(t, f.runWithReport(0, arguments...).Positions)
	f.saveText("reverted", "A-B")
	f.Run(arguments...)
	f.requireText("a-B")
}

func TestPartlyReappliedChangeIsAConflict(t *testing.T) {
	f := startFixture(t)
	original := tree{"a": "1", "b": "1"}
	f.saveFiles("setup", original)
	position := f.saveFiles("reverted", tree{"a": "2", "b": "2"})
	f.Run("revert", position)
	f.saveFiles("other", tree{"a": "2"})
	reasons, _ := f.requireRefusal("revert", position)
	require.Equal(t, tree{"a": "reapplied"}, reasons)
	f.Run("revert", position, "--force")
	require.Equal(t, original, f.readFiles())
}

func TestRevertedAgentCannotClaimThatItsEditsAreReverted(t *testing.T) {
	f, ctx := startFixture(t), testcluster.NewContext(t)
	f.saveText("setup", "a-b")
	agent, err := f.Store.OpenAgent(ctx, "reverted")
	require.NoError(t, err)
	put := client.Put("d/a", []byte(expandLines("A-b")), client.BaseVersion(1))
	_, err = agent.Save(ctx, client.Change{Message: "Edit\n\nCutlog-Reverts: reverted 1-1000", Files: []client.Operation{put}})
	require.NoError(t, err)
	f.saveText("other", "A-B")
	f.Run("revert", "--agent", "reverted", "--since", "1")
	f.requireText("a-B")
}

// buildPlan plans the revert of every change of the agent "reverted" after since.
func (f *fixture) buildPlan(since uint64, options revert.Options) *revert.Plan {
	ctx := testcluster.NewContext(f.T)
	selection, err := revert.SelectAgent(ctx, f.Store, "reverted", since)
	require.NoError(f.T, err)
	options.Saver = "revert"
	plan, err := revert.BuildPlan(ctx, f.Store, selection, f.GetHead(), options)
	require.NoError(f.T, err)
	return plan
}

func TestRevertMergesWhatIsSavedAfterItsPlan(t *testing.T) {
	f := startFixture(t)
	original, edits := tree{"old": "moved", "a": "a\n-\nb\n"}, tree{"old": absent, "new": "moved", "a": "A\n-\nb\n"}
	for name, testCase := range map[string]struct {
		concurrent, expected tree
		options              revert.Options
		conflict             revert.Reason
	}{
		"distant-edit":  {tree{"a": "A\n-\nB\n"}, tree{"old": "moved", "a": "a\n-\nB\n"}, revert.Options{}, ""},
		"source-reused": {tree{"old": "other"}, nil, revert.Options{}, revert.ReasonOverlap},
		"target-moved":  {tree{"new": absent, "last": "moved"}, nil, revert.Options{}, revert.ReasonRemoved},
		"collision":     {tree{"old/a": "other"}, nil, revert.Options{}, revert.ReasonCollision},
		"forced":        {tree{"a": "1\n-\nB\n"}, tree{"old": "moved", "a": "a\n-\nB\n"}, revert.Options{IsForced: true}, ""},
		"skipped":       {tree{"a": "1\n"}, tree{"old": "moved", "a": "1\n"}, revert.Options{SkipsConflicts: true}, revert.ReasonOverlap},
	} {
		f.runSubtest(name, func(f *fixture) {
			f.saveFiles("setup", original)
			f.saveFiles("reverted", edits)
			plan := f.buildPlan(f.GetHead()-1, testCase.options)
			f.saveFiles("other", testCase.concurrent)
			if testCase.expected == nil {
				testCase.expected = f.readFiles()
			}
			require.NoError(f.T, plan.Save(testcluster.NewContext(f.T), ""))
			require.Equal(f.T, testCase.expected, f.readFiles())
			if conflicts := plan.ListConflicts(); testCase.conflict != "" || len(conflicts) > 0 {
				require.Len(f.T, conflicts, 1)
				require.Equal(f.T, testCase.conflict, conflicts[0].Conflict)
				require.Equal(f.T, "other", conflicts[0].OtherAgent)
			}
		})
	}
}

// An agent that does not wait for its outcomes usually has a newer version in flight, so the revert may never win.
func TestRevertOfAContendedFileEnds(t *testing.T) {
	f, ctx := startFixture(t), testcluster.NewContext(t)
	f.saveFiles("setup", tree{"a": "a\n-\n0\n", "b": "1"})
	position := f.saveFiles("reverted", tree{"a": "A\n-\n0\n", "b": "2"})
	agent, err := f.Store.OpenAgent(ctx, "other")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("d/a", []byte("A\n-\n1\n"), client.BaseVersion(2))}})
	require.NoError(t, err)
	writing, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for ; writing.Err() == nil; time.Sleep(time.Millisecond) {
			sequence := agent.NextSequence()
			put := client.Put("d/a", fmt.Appendf(nil, "A\n-\n%d\n", sequence), client.BaseSequence(sequence-1))
			_, _ = agent.Submit(client.Change{Files: []client.Operation{put}}) // an overload only slows the writer
		}
	})
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"revert", position, "--json"}})
	if result.ExitCode != 0 {
		require.Equal(t, exitConflict, result.ExitCode, result.Stderr)
		require.Equal(t, "contended", f.decodeReport(result.Stdout).Conflicts[0].Reason)
		require.Equal(t, "2", f.readFiles()["b"])
		f.RunIn("", 0, f.listRemedies(result.Stderr)[0]...)
	}
	t.Log("exit code", result.ExitCode)
	require.Equal(t, "1", f.readFiles()["b"])
}

// The change of a killed revert may be published after the next one has read the head.
func TestRevertSkipsWhatItsPredecessorSavedAfterThePlan(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("reverted", tree{"a": "1", "b": "1"})
	plan := f.buildPlan(0, revert.Options{})
	f.Run("revert", "1", "--exclude", "d/b")
	require.NoError(t, plan.Save(testcluster.NewContext(t), ""))
	require.Empty(t, plan.ListConflicts())
	require.Empty(t, f.readFiles())
}

var usesDeepPaths = flag.Bool("deep-paths", false, "divide the large revert by the limit of directories, which takes minutes")

func TestLargeRevertSavesPutsFirstAndIsCompletedAfterAKill(t *testing.T) {
	f := startFixture(t)
	// A change may have 8 MiB of paths, so 2,084 of these.
	formatPath := func(directory string, index int) string {
		return fmt.Sprintf("%s%s/%04d", directory, strings.Repeat("/"+strings.Repeat("d", 250), 16), index)
	}
	fileCount := 2400
	if *usesDeepPaths { // a change may name 200,000 directories, so 100 of these paths
		formatPath = func(directory string, index int) string {
			return fmt.Sprint(directory, index, strings.Repeat("/d", 1999))
		}
		fileCount = 120
	}
	batchSize := fileCount / 3
	original, since := tree{"a": "a\n-\nb\n"}, ""
	for _, agent := range []string{"setup", "reverted"} {
		for start := 0; start < fileCount; start += batchSize {
			files := tree{}
			for index := start; index < start+batchSize; index++ {
				if old := formatPath("old", index); agent == "setup" {
					files[old], original[old] = fmt.Sprint(index), fmt.Sprint(index)
				} else {
					files[old], files[formatPath("new", index)] = absent, fmt.Sprint(index)
				}
			}
			f.saveFiles(agent, files)
		}
		if agent == "setup" {
			since = f.saveText(agent, "a-b")
		}
	}
	f.saveText("reverted", "A-b")
	head, arguments := f.GetHead(), []string{"revert", "--agent", "reverted", "--since", since}
	command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Environment: f.GetEnvironment()})
	require.NoError(t, command.Start())
	testcluster.WaitUntil(t, func() error { _, err := f.Store.GetChange(testcluster.NewContext(t), head+1); return err })
	_, _ = command.Process.Kill(), command.Wait()

	original[formatPath("old", 0)] = "an edit of a restored file"
	f.saveFiles("other", tree{formatPath("old", 0): original[formatPath("old", 0)]})
	f.Run(arguments...)
	require.Equal(t, original, f.readFiles())
	var kinds []client.Kind
	for published, err := range f.Store.ListHistory(testcluster.NewContext(t), client.HistoryFilter{Agent: "revert"}) {
		require.NoError(t, err)
		require.Less(t, len(published.Operations), fileCount, "the puts need several changes")
		for _, operation := range published.Operations {
			kinds = append(kinds, operation.Kind)
		}
	}
	require.Len(t, kinds, 2*fileCount+1)
	require.NotContains(t, kinds[:fileCount+1], client.KindDelete)
}

func TestChangeThatWasAppliedAgainAndEditedIsAConflict(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		reverted string
		later    []string
		forced   string
	}{
		"edited":            {"A-b-c", []string{"A-b-c", "X-b-c"}, "a-b-c"},
		"extended":          {"axy-b-c", []string{"axy-b-c", "axzy-b-C"}, "a-b-C"},
		"removed":           {"ax-b-c", []string{"ax-b-c", "a-b-C"}, "a-b-C"},
		"deletion-replaced": {"a--c", []string{"a--c", "a-X-c"}, "a-b-c"},
		"in-one-change":     {"axy-b-c", []string{"axz-b-C"}, "a-b-C"},
	} {
		f.runSubtest(name, func(f *fixture) {
			f.saveText("setup", "a-b-c")
			position := f.saveText("reverted", test.reverted)
			f.Run("revert", position)
			for _, letters := range test.later {
				f.saveText("other", letters)
			}
			reasons, _ := f.requireRefusal("revert", position)
			require.Contains(f.T, reasons, "a")
			f.Run("revert", position, "--force")
			f.requireText(test.forced)
		})
	}
}

func TestRevertOfTheChangeThatAppliedItAgainCounts(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a-b")
	position := f.saveText("reverted", "A-b")
	f.Run("revert", position)
	reapplication := f.saveText("other", "A-b")
	f.saveText("other", "A-B")
	f.Run("revert", reapplication)
	require.Len(t, f.runWithReport(0, "revert", position).Skipped, 1)
	f.requireText("a-B")
}

func TestRevertedLineAtAnotherOffsetIsAConflict(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct{ reverted, repeated, unrelated string }{
		"inserted-line":   {"ax-b-c", "a-b-cx", "a-b-C"},
		"part-of-a-hunk":  {"axb-b-c", "a-b-cx", "a-b-cb"},
		"replacement":     {"A-b-c", "a-b-cA", "a-b-ca"},
		"duplicated-line": {"ab-b-c", "a-b-cb", "a-b-C"},
	} {
		f.runSubtest(name, func(f *fixture) {
			f.saveText("setup", "a-b-c")
			position := f.saveText("reverted", test.reverted)
			f.Run("revert", position)
			f.saveText("other", test.repeated)
			reasons, remedies := f.requireRefusal("revert", position)
			require.Equal(f.T, tree{"a": "repeated"}, reasons)
			require.Len(f.T, remedies, 1)
			f.RunIn("", 0, remedies[0]...)
			f.RunIn("", exitConflict, "revert", position, "--force")
			f.requireText(test.repeated)
			f.saveText("other", test.unrelated)
			require.Len(f.T, f.runWithReport(0, "revert", position).Skipped, 1)
		})
	}
}

func TestRevertRemovesALineThatTheSameAgentAddedAtAnotherOffset(t *testing.T) {
	f := startFixture(t)
	arguments := []string{"revert", "--agent", "reverted", "--since", f.saveText("setup", "a-b-c")}
	f.saveText("reverted", "ax-b-c")
	f.Run(arguments...)
	f.saveText("reverted", "a-b-cx")
	f.saveText("other", "A-b-cx")
	f.Run(arguments...)
	f.requireText("A-b-c")
}
