package reverts

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

func TestRevertLeavesOutConflictsOnlyOnRequest(t *testing.T) {
	f, original := startFixture(t), tree{"it's contested": "1", "edited": "1", "deleted": "1"}
	for _, flag := range []string{"exclude", "ignore-dependencies"} {
		f.runSubtest(flag, func(f *fixture) {
			f.saveFiles("setup", original)
			position := f.saveFiles("reverted", tree{"it's contested": "2", "edited": "2", "deleted": absent, "created": "2"})
			conflict := fmt.Sprintf("keep   %s/it's contested: edited by agent other at position %s; ", flag,
				f.saveFiles("other", tree{"it's contested": "3"}))
			arguments := []string{"revert", position, "--as", "operator", "-m", "Don't", "--server", f.Servers[0]}
			refusal := f.RunIn("", exitConflict, arguments...)
			require.Regexp(f.T, "^"+conflict+".*\nnothing was reverted\n$", refusal.Stdout)
			remedies := f.listRemedies(refusal.Stderr)
			require.Contains(f.T, remedies[0], "--server")
			if flag == "exclude" {
				f.RunIn("", 0, remedies[0]...)
			} else {
				require.Contains(f.T, f.RunIn("", exitConflict, append(arguments, "--"+flag)...).Stdout, conflict)
			}
			require.Equal(f.T, applyEdits(original, tree{"it's contested": "3"}), f.readFiles())
			require.Regexp(f.T, "(?s)operator.*Don't", f.Run("show", fmt.Sprint(f.GetHead())))
			require.Len(f.T, f.runWithReport(0, remedies[1]...).Files, 1)
			require.Equal(f.T, original, f.readFiles())
		})
	}
}

func TestRefusalAdvisesIgnoreDependenciesForPathsThatItCannotList(t *testing.T) {
	f := startFixture(t)
	for name, conflicting := range map[string]tree{"many": campaigntest.GenerateManyFiles(150, "1"), "unprintable": {"a\x1b": "1"}} {
		f.runSubtest(name, func(f *fixture) {
			position := f.saveFiles("reverted", applyEdits(conflicting, tree{"created": "1"}))
			for path := range conflicting {
				conflicting[path] = "2"
			}
			f.saveFiles("other", conflicting)
			refusal := f.RunIn("", exitConflict, "revert", position)
			require.NotContains(f.T, refusal.Stdout+refusal.Stderr, "\x1b")
			require.Equal(f.T, len(conflicting), strings.Count(refusal.Stdout, "edited by agent other"))
			remedies := f.listRemedies(refusal.Stderr)
			f.RunIn("", exitConflict, remedies[0]...)
			require.Equal(f.T, conflicting, f.readFiles())
			f.RunIn("", 0, remedies[1]...)
			require.Empty(f.T, f.readFiles())
		})
	}
}

func TestRevertSelectsPaths(t *testing.T) {
	f := startFixture(t)
	since := f.saveFiles("setup", tree{"a": "1"})
	f.saveFiles("reverted", tree{"a": "2", "b": "2", "src/a": "2", "src/b": "2", "src2": "2"})
	for flags, expected := range map[string]string{
		"--path d/src": `the file "d/src"`, "--exclude d/sr": `excluded path "d/sr"`, "--no-commit": "checkout",
	} {
		require.Contains(t, f.RunIn("", 1, strings.Fields("revert --agent reverted --since 1 "+flags)...).Stderr, expected)
	}
	for _, flags := range []string{"--path d/a", "--exclude=", "--no-commit --dry-run"} {
		f.RunIn("", 2, strings.Fields("revert 2 "+flags)...)
	}
	require.Equal(t, "put    d/a\napplied at position 3\n", f.Run("revert", "--agent", "reverted", "--since", since, "--path", "d/a"))
	f.Run("revert", "2", "--exclude", "d/src/", "--exclude", "d/b")
	require.Equal(t, tree{"a": "1", "b": "2", "src/a": "2", "src/b": "2"}, f.readFiles())
}

func TestRevertOfALaterRangeRestoresOverwrittenWork(t *testing.T) {
	f, original := startFixture(t), tree{"a": "original", "settings": "original"}
	since := f.saveFiles("setup", original)
	f.saveFiles("reverted", tree{"a": "experiment", "settings": "abandoned"})
	position := f.saveFiles("other", tree{"a": "work"})
	f.saveFiles("reverted", original)
	conflicts := f.runWithReport(exitConflict, "revert", "--agent", "reverted", "--since", since).Conflicts
	require.Equal(t, []reportedFile{{Path: "d/a", Agent: "other", Reason: "overlap", Position: 3}}, conflicts)
	f.Run("revert", "--agent", "reverted", "--since", position, "--path", "d/a")
	require.Equal(t, tree{"a": "work", "settings": "original"}, f.readFiles())
}
