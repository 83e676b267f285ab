package campaign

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
