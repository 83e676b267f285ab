package reverts

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestRevertNeverUndoesHalfOfAMove(t *testing.T) {
	f, first, second := startFixture(t), generateLines("first", 11), generateLines("second", 9)
	text, unrelated := first+second, generateLines("unrelated", 50)
	move := tree{"old": absent, "new": text}
	// The reverted agent and another one alternate.
	for name, changes := range map[string][]tree{
		"edit-moved-with-an-edit":  {move, {"new": text + "fix\n"}, {"new": absent, "last": "header\n" + text + "fix\n"}},
		"edit-moved-in-two-steps":  {{"new": "a\n"}, {"new": "a\nfix\n"}, {"last": "a\nfix\nb\n"}, nil, {"new": absent}},
		"target-moved":             {move, {"new": absent, "last": text}},
		"target-deleted":           {move, {"new": absent}},
		"stub-edited":              {{"old": "stub\n", "new": "header\n" + text}, {"old": "stub\nfix\n"}},
		"stub-with-target-edited":  {{"old": "stub\n", "new": "header\n" + text}, {"new": text + "fix\n"}},
		"divided":                  {{"old": absent, "first": first, "second": second}, {"old": "other"}},
		"rewritten-source-reused":  {{"old": absent, "new": "rewritten"}, {"old": "other"}},
		"rewritten-target-edited":  {{"old": absent, "new": "rewritten"}, {"new": "other"}},
		"empty":                    {{"empty": absent, "new": ""}, {"new": "other"}},
		"part-into-existing-file":  {{"old": first, "existing": unrelated + second}, {"old": first + "fix\n"}},
		"whole-into-existing-file": {{"old": absent, "existing": unrelated + text}, {"old": "other"}},
		"rewritten-into-existing":  {{"old": "stub\n", "existing": unrelated + strings.ToUpper(text)}, {"old": "other"}},
		"rewritten-over-larger":    {{"old": "stub\n", "existing": strings.ToUpper(text)}, {"old": "other"}},
		"rewritten-line":           {{"old": text[len("first0\n"):] + "a\nb\n", "existing": unrelated + "FIRST0\n"}, {"old": "other"}},
		"merged-and-moved-on":      {{"old": absent, "existing": unrelated + text}, {"existing": unrelated, "last": text}},
		"edited-in-two-changes":    {{"new": "header\n" + text}, nil, {"old": absent}, {"old": "other"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			since := f.SaveFiles("setup",
				campaigntest.PrependDirectory(name, tree{"old": text, "existing": unrelated, "empty": "", "independent": "before"}))
			for index, files := range changes {
				if files != nil {
					f.SaveFiles([]string{"reverted", "other"}[index%2], campaigntest.PrependDirectory(name, files))
				}
			}
			readFiles := func() tree { return gittest.ReadTree(t, filepath.Join(f.CreateCheckout("--prefix", name), name)) }
			expected := readFiles()
			f.SaveFiles("reverted", campaigntest.PrependDirectory(name, tree{"independent": "after", "created": "created"}))
			require.Contains(t, f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", since).Stdout, ": depends on "+name)
			require.Equal(t, expected, readFiles())
			f.Run("revert", "--agent", "reverted", "--since", since, "--force")
			require.Equal(t, text, f.Run("cat", name+"/old"))
		})
	}
}

func TestRevertRestoresWhatCannotDependOnALaterEdit(t *testing.T) {
	f, files := startFixture(t), campaigntest.GenerateManyFiles(510, "content")
	original, edits := campaigntest.PrependDirectory("old", files), campaigntest.PrependDirectory("new", files)
	for path := range original {
		edits[path] = absent
	}
	maps.Copy(edits, tree{"list": "a\nb\n", "created": "created\n"})
	original["list"] = "a\n"
	f.SaveFiles("setup", original)
	position := f.SaveFiles("reverted", edits)
	original["list"] = "a\nb\nc\n"
	f.SaveFiles("other", tree{"list": original["list"]})
	f.RunIn("", exitConflict, "revert", position)
	require.Equal(t, original, gittest.ReadTree(t, f.CreateCheckout()))
}

// revertMovesOfTwoChanges moves a file to one with the content rewritten in each order, and calls check with what a revert leaves of that.
func revertMovesOfTwoChanges(t *testing.T, rewritten string, check func(t *testing.T, remaining string)) {
	f, text := startFixture(t), generateLines("line", 20)
	for name, changes := range map[string][]tree{
		"created-first": {{"new": rewritten}, {"old": absent}},
		"deleted-first": {{"old": absent}, {"new": rewritten}},
		"stub":          {{"new": rewritten}, {"old": "stub\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			since := f.SaveFiles("setup", campaigntest.PrependDirectory(name, tree{"old": text, "independent": "before"}))
			for _, files := range append(changes, tree{"independent": "after"}) {
				f.SaveFiles("reverted", campaigntest.PrependDirectory(name, files))
			}
			f.SaveFiles("other", tree{name + "/old": "other"})
			f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", since)
			files := f.readStore()
			require.Subset(t, files, campaigntest.PrependDirectory(name, tree{"old": "other", "independent": "before"}))
			check(t, files[name+"/new"])
		})
	}
}

// TestKnownIssueRevertSplitsAMoveThatReplacesItsWords has the same cases without a shared word.
func TestRevertKeepsARewrittenMoveOfTwoChanges(t *testing.T) {
	rewritten := generateLines("renamed_", 20)
	revertMovesOfTwoChanges(t, rewritten, func(t *testing.T, remaining string) { require.Equal(t, rewritten, remaining) })
}

func TestRevertRestoresTheRestOfAChangeThatEditedLinesInPlace(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"a": "original\n", "b": "limit=1\n"})
	position := f.SaveFiles("reverted", tree{"a": "new\n", "b": "limit=2\nport=1\n"})
	f.SaveFiles("other", tree{"a": "other\n"})
	f.RunIn("", exitConflict, "revert", position)
	require.Equal(t, tree{"a": "other\n", "b": "limit=1\n"}, f.readStore())
}

func TestRevertCompletesAMoveThatAnotherAgentUndidInPart(t *testing.T) {
	f, original := startFixture(t), tree{"a": "moved\n", "b": "own\n"}
	f.SaveFiles("setup", original)
	for _, path := range []string{"a", "b"} {
		position := f.SaveFiles("reverted", tree{"a": absent, "b": "own\nmoved\n"})
		f.SaveFiles("other", tree{path: original[path]})
		f.Run("revert", position)
		require.Equal(t, original, f.readStore())
	}
}

func TestRevertRestoresFilesThatGainedNoneOfTheRemovedWords(t *testing.T) {
	f, text := startFixture(t), generateLines("line", 20)
	for name, changes := range map[string][]tree{
		"blank-line":   {{"contested": "import os\n" + text + "new_log(0)\n", "caller": "new_log(1)\n"}},
		"removed-line": {{"contested": "\n" + text + "new_log(0)\n", "caller": "new_log(1)\nflush()\n"}},
		"deleted-file": {{"contested": absent}, {"created": "def parse(): pass\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			original := tree{"contested": "import os\n\n" + text + "old_log(0)\n", "caller": "old_log(1)\n"}
			since := f.SaveFiles("setup", campaigntest.PrependDirectory(name, original))
			expected := f.readStore()
			for _, files := range changes {
				f.SaveFiles("reverted", campaigntest.PrependDirectory(name, files))
			}
			f.SaveFiles("other", tree{name + "/contested": "other"})
			expected[name+"/contested"] = "other"
			f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", since)
			require.Equal(t, expected, f.readStore())
		})
	}
}

// movedFunction shares no word with the results of generateLines.
const movedFunction = "def check_quota(account):\n    return account.remaining\n"

func TestRevertKeepsAVerbatimMoveAmongLargerEdits(t *testing.T) {
	f := startFixture(t)
	source, target := generateLines("source", 200)+"return err\n", generateLines("target", 200)
	obsolete, added := generateLines("obsolete_legacy_markup_template_renderer", 20), generateLines("send_customer_invoice_by_email", 20)
	for name, testCase := range map[string]struct {
		replacement, gained string
		isMove              bool
	}{
		"removed":     {"", movedFunction, true},
		"replaced":    {generateLines("replacement", 40), movedFunction, true},
		"crlf":        {"", strings.ReplaceAll(movedFunction, "\n", "\r\n"), true},
		"boilerplate": {"", "return err\n}\n\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			f.SaveFiles("setup", campaigntest.PrependDirectory(name,
				tree{"a": source + movedFunction + obsolete + "return err\n}\n\n", "b": target}))
			expected, edited := f.readStore(), tree{"a": source + testCase.replacement, "b": target + testCase.gained + added}
			position := f.SaveFiles("reverted", campaigntest.PrependDirectory(name, edited))
			expected[name+"/a"] = edited["a"] + "other\n"
			f.SaveFiles("other", tree{name + "/a": expected[name+"/a"]})
			if testCase.isMove {
				expected[name+"/b"] = edited["b"]
			}
			f.RunIn("", exitConflict, "revert", position)
			require.Equal(t, expected, f.readStore())
		})
	}
}

func TestRevertListsACreatedFileThatAnotherAgentMoved(t *testing.T) {
	f := startFixture(t)
	for name, testCase := range map[string]struct {
		edits    tree
		exitCode int
	}{
		"renamed":       {tree{"created": absent, "moved": "text\n"}, exitConflict},
		"rewritten":     {tree{"created": absent, "moved": "other\n"}, exitConflict},
		"over-existing": {tree{"created": absent, "existing": "text\n"}, exitConflict},
		"deleted":       {tree{"created": absent, "existing": "2"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			since := f.SaveFiles("setup", campaigntest.PrependDirectory(name, tree{"existing": "1", "independent": "before"}))
			position := f.SaveFiles("reverted", tree{name + "/created": "text\n"})
			otherPosition := f.SaveFiles("other", campaigntest.PrependDirectory(name, testCase.edits))
			expected := f.readStore()
			f.SaveFiles("reverted", tree{name + "/independent": "after"})
			for _, arguments := range [][]string{{"revert", position}, {"revert", "--agent", "reverted", "--since", since}} {
				listing := f.RunIn("", testCase.exitCode, arguments...).Stdout
				isListed := strings.Contains(listing, "keep   "+name+"/created: edited by agent other at position "+otherPosition)
				require.Equal(t, testCase.exitCode != 0, isListed, listing)
			}
			require.Equal(t, "nothing was reverted\n", f.Run("revert", position, "--force"))
			require.Equal(t, expected, f.readStore())
		})
	}
}

func TestRevertDoesNotDuplicateAVerbatimMoveWhoseTargetWasEdited(t *testing.T) {
	f, source := startFixture(t), generateLines("source", 200)
	obsolete, added := generateLines("obsolete_legacy_markup_template_renderer", 20), generateLines("send_customer_invoice_by_email", 20)
	for _, target := range []string{"existing", "created"} {
		t.Run(target, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			f.SaveFiles("setup", campaigntest.PrependDirectory(target,
				tree{"a": source + movedFunction + obsolete, "existing": "", "independent": "before"}))
			position := f.SaveFiles("reverted",
				campaigntest.PrependDirectory(target, tree{"a": source, target: movedFunction + added, "independent": "after"}))
			expected := campaigntest.PrependDirectory(target, tree{"a": source, target: movedFunction + added + "other\n", "independent": "before"})
			f.SaveFiles("other", campaigntest.PrependDirectory(target, tree{target: movedFunction + added + "other\n"}))
			listing := f.RunIn("", exitConflict, "revert", position).Stdout
			require.Subset(t, f.readStore(), expected, listing)
		})
	}
}

func TestRevertListsWorkThatTheRevertedAgentOverwrote(t *testing.T) {
	f, original := startFixture(t), tree{"edited": "original", "undone": "original"}
	since := f.SaveFiles("setup", original)
	f.SaveFiles("reverted", tree{"edited": "experiment", "created": "experiment", "undone": "experiment"})
	position := f.SaveFiles("other", tree{"edited": "work", "created": "work", "undone": "original"})
	f.SaveFiles("reverted", tree{"edited": "original", "created": absent, "undone": "original"})
	expected := fmt.Sprintf("keep   created: edited by agent other at position %s\nkeep   edited: edited by agent other at position %[1]s\n",
		position)
	require.Equal(t, expected+"nothing was reverted\n", f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", since).Stdout)
	require.Equal(t, "nothing was reverted\n", f.Run("revert", "--agent", "reverted", "--since", since, "--force"))
	f.Run("revert", "--agent", "reverted", "--since", position)
	require.Equal(t, tree{"edited": "work", "created": "work", "undone": "original"}, f.readStore())
}

func TestAdvisedRevertRestoresDependentsAndKeepsTheLaterEdit(t *testing.T) {
	f, source := startFixture(t), generateLines("source", 200)
	for _, selection := range []string{"position", "agent"} {
		t.Run(selection, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			original := campaigntest.PrependDirectory(selection,
				tree{"a": source + movedFunction, "b": "1\n", "deleted": "1", "independent": "before"})
			since := f.SaveFiles("setup", original)
			expected := f.readStore()
			arguments := []string{"revert", f.SaveFiles("reverted", campaigntest.PrependDirectory(selection,
				tree{"a": source, "b": "1\n" + movedFunction, "deleted": absent, "created": "2", "independent": "after"}))}
			if selection == "agent" {
				arguments = []string{"revert", "--agent", "reverted", "--since", since}
			}
			expected[selection+"/a"] = source + "other\n"
			f.SaveFiles("other", tree{selection + "/a": source + "other\n"})
			servers, _ := strings.CutPrefix(f.GetEnvironment()[0], "CUTLOG_SERVER=")
			result := f.RunIn("", exitConflict, append(arguments, "--as", "operator", "--server", servers, "--server", servers)...)
			require.Equal(t, 3, strings.Count(result.Stdout, "depends on"), result.Stdout)
			require.Regexp(t, advisedCommandPattern, result.Stderr)
			command := advisedCommandPattern.FindStringSubmatch(result.Stderr)[1]
			require.Contains(t, command, "--as operator")
			command = strings.ReplaceAll(command, "'", "")
			require.Contains(t, command, "--server "+servers+","+servers+" ")
			result = f.RunIn("", exitConflict, strings.Fields(command)...)
			require.Equal(t, expected, f.readStore())
			require.Equal(t, 1, strings.Count(result.Stdout, "keep "), result.Stdout)
			require.NotRegexp(t, advisedCommandPattern, result.Stderr)
		})
	}
}

func TestKnownIssueRevertTakesARewrittenExchangeOfLinesForTwoEdits(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"source": "old_limit=1\n", "target": "port=1\n"})
	position := f.SaveFiles("reverted", tree{"source": "include target\n", "target": "port=1\nnew_limit=1\n"})
	f.SaveFiles("other", tree{"source": "include target\nfix\n"})
	f.RunIn("", exitConflict, "revert", position)
	files := f.readStore()
	knownissue.ExpectFailure(t, strings.Contains(files["source"]+files["target"], "_limit"), "a file holds the limit", files)
}

func TestKnownIssueRevertSplitsAMoveThatReplacesItsWords(t *testing.T) {
	revertMovesOfTwoChanges(t, "rewritten", func(t *testing.T, remaining string) {
		knownissue.ExpectFailure(t, remaining == "rewritten", "new stays", remaining)
	})
}

func TestKnownIssueRevertSplitsASmallMoveOfTwoChanges(t *testing.T) {
	f, source, target := startFixture(t), generateLines("source", 200), generateLines("target", 200)
	f.SaveFiles("setup", tree{"a": source + movedFunction + generateLines("obsolete", 20), "b": target})
	f.SaveFiles("reverted", tree{"a": source})
	f.SaveFiles("reverted", tree{"b": target + movedFunction + strings.Join(strings.Split("ABCDEFGHIJKLMNOP", ""), "()\n")})
	f.SaveFiles("other", tree{"a": source + "other\n"})
	f.RunIn("", exitConflict, "revert", "--agent", "reverted", "--since", "1")
	count := strings.Count(f.readStore()["b"], movedFunction)
	knownissue.ExpectFailure(t, count == 1, "b has 1 copy of the moved function", count)
}
