package reverts

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

func TestRevertKeepsDependentFilesTogether(t *testing.T) {
	const text, editedText = "one\ntwo\nthree\n", "one\ntwo\n3\n"
	f := startFixture(t)
	move := tree{"old": absent, "new": text}
	// The reverted agent and another one alternate.
	for name, changes := range map[string][]tree{
		"source-reused":       {move, {"old": "other"}},
		"source-is-directory": {move, {"old/file": "other"}},
		"target-edited":       {move, {"new": "other"}},
		"moved-with-an-edit":  {{"old": absent, "new": editedText}, {"old": "other"}},
		"moved-over-a-file":   {{"old": absent, "existing": text}, {"old": "other"}},
		"swapped":             {{"old": "existing", "existing": text}, {"old": "other"}},
		"two-changes":         {{"new": text}, nil, {"old": absent}, {"old": "other"}},
		"chain":               {move, nil, {"new": "rewritten"}, nil, {"new": absent, "last": "rewritten"}, {"old": "other"}},
		"moved-later-edit":    {move, {"new": "other"}, {"new": absent, "last": "other"}},
		"type-change":         {{"old": absent, "old/part": "part"}, {"old/more": "other"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			since := f.SaveFiles("setup", campaigntest.PrependDirectory(name, tree{"old": text, "existing": "existing", "independent": "before"}))
			for index, files := range changes {
				if files != nil {
					f.SaveFiles([]string{"reverted", "other"}[index%2], campaigntest.PrependDirectory(name, files))
				}
			}
			readFiles := func() tree { return gittest.ReadTree(t, filepath.Join(f.CreateCheckout("--prefix", name), name)) }
			expected := readFiles()
			f.SaveFiles("reverted", tree{name + "/independent": "after"})
			result := f.Invoke(testcluster.Invocation{Arguments: []string{"revert", "--agent", "reverted", "--since", since}})
			require.Equal(t, expected, readFiles(), result.Stdout+result.Stderr)
			require.Equal(t, exitConflict, result.ExitCode)
			require.Contains(t, result.Stdout, ": depends on "+name)
		})
	}
}

func TestRevertKeepsAMoveWholeAfterLosingAConflict(t *testing.T) {
	f := startFixture(t)
	ctx := testcluster.NewContext(t)
	f.SaveFiles("setup", tree{"old": "moved", "independent": "before"})
	f.SaveFiles("reverted", tree{"old": absent, "new": "moved", "independent": "after"})
	plan, err := revert.PlanPosition(ctx, f.Store, 2)
	require.NoError(t, err)
	f.SaveFiles("other", tree{"old": "other"})
	agent, err := f.Store.OpenAgent(ctx, "revert")
	require.NoError(t, err)
	_, err = plan.Apply(ctx, f.Store, agent, "")
	require.NoError(t, err)
	require.Equal(t, tree{"old": "other", "new": "moved", "independent": "before"}, gittest.ReadTree(t, f.CreateCheckout()))

	f.RunIn("", exitConflict, "revert", "2")
	f.Run("revert", "2", "--force")
	require.Equal(t, tree{"old": "moved", "independent": "before"}, gittest.ReadTree(t, f.CreateCheckout()))
}

func TestRevertDryRunReportsTheCollisionsOfTheRealRun(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"now-directory": "1", "now-file/a/b": "1", "own-directory": "1", "own-file/a": "1", "twice": "1"})
	f.SaveFiles("reverted", tree{
		"now-directory": absent, "now-file/a/b": absent, "twice": absent,
		"own-directory": absent, "own-directory/a": "2", "own-file/a": absent, "own-file": "2",
	})
	f.SaveFiles("other", tree{"now-directory/a": "3", "now-file": "3", "twice/a": "3"})
	f.SaveFiles("reverted", tree{"twice/a": absent})

	arguments := []string{"revert", "--agent", "reverted", "--since", "1", "--force"}
	expected := "put    own-directory\ndelete own-directory/a\ndelete own-file\nput    own-file/a\nput    twice\n"
	for _, path := range []string{"now-directory", "now-file/a/b", "twice/a"} {
		expected += "keep   " + path + ": edited by agent other at position 3\n"
	}
	require.Equal(t, expected+"dry run: nothing was saved\n", f.RunIn("", exitConflict, append(arguments, "--dry-run")...).Stdout)
	require.Equal(t, expected+"applied at position 5\n", f.RunIn("", exitConflict, arguments...).Stdout)
}

func TestRevert(t *testing.T) {
	f := startFixture(t)
	original := tree{"edited": "executable:1", "deleted": "1", "shared": "1", "interleaved": "1", "replaced": "1"}
	f.SaveFiles("setup", original)
	f.SaveFiles("reverted", tree{"edited": "2", "deleted": absent, "created": "2", "shared": "2", "interleaved": "2", "replaced": absent})
	f.SaveFiles("other", tree{"shared": "3", "interleaved": "3", "replaced/below": "3"})
	f.SaveFiles("reverted", tree{"edited": "4", "interleaved": "4"})

	require.Contains(t, f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", "1", "--dry-run").Stdout,
		"shared: edited by agent other at position 3")
	require.EqualValues(t, 4, f.GetHead())
	require.Len(t, campaigntest.DecodeJSON(t, f.RunIn("", exitConflict, "revert", "--agent", "reverted",
		"--since", "1", "--json").Stdout)["edited_since"], 3)
	require.Equal(t, tree{"edited": "executable:1", "deleted": "1", "shared": "3", "interleaved": "4", "replaced/below": "3"},
		gittest.ReadTree(t, f.CreateCheckout()))

	f.Run("revert", "4", "--force")
	f.Run("revert", "3")
	f.Run("revert", "2")
	require.Equal(t, original, gittest.ReadTree(t, f.CreateCheckout()))
	require.Equal(t, "nothing was reverted\n", f.Run("revert", "2"))
}
