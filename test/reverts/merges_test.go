package reverts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// expandLines returns a text with one line for each character of letters.
func expandLines(letters string) string { return strings.Join(strings.Split(letters, ""), "\n") + "\n" }

// newTextScenario has a version of the file "a" for each word of history, and is refused unless reason is empty.
func newTextScenario(history, reason, expected string) (created scenario) {
	for letters := range strings.FieldsSeq(history) {
		created.changes = append(created.changes, tree{"a": expandLines(letters)})
	}
	created.edits = tree{"a": expandLines(expected)}
	if reason != "" {
		created.conflicts = tree{"a": reason}
	}
	return created
}

func TestRevertMergesLines(t *testing.T) {
	startFixture(t).runScenarios(tree{"a": expandLines("abcxxxdef")}, map[string]scenario{
		"distant-edit":            newTextScenario("AbcxxxdeF AbCxxxdeF", "", "abCxxxdef"),
		"interleaved-edits":       newTextScenario("Abcxxxdef AbcxxxdeF 1bcxxxdeF 1bcxxxDeF 2bcxxxDeF", "", "abcxxxDeF"),
		"same-line":               newTextScenario("Abcxxxdef 1bcxxxdef", "overlap", "abcxxxdef"),
		"adjacent-edit":           newTextScenario("Abcxxxdef ABcxxxdeF", "overlap", "abcxxxdeF"),
		"repeated-line-added":     newTextScenario("abcxxxxdef Abcxxxxdef", "", "Abcxxxdef"),
		"repeated-line-removed":   newTextScenario("abcxxdef abcxxdeF", "", "abcxxxdeF"),
		"deleted-line-restored":   newTextScenario("acxxxdef abcxxxdeF", "", "abcxxxdeF"),
		"added-line-moved":        newTextScenario("a1bcxxxdef abcxxxde1f", "removed", "abcxxxde1f"),
		"overwritten-edit":        newTextScenario("Abcxxxdef AbcxxxdeF abcxxxdef", "", "abcxxxdeF"),
		"overwritten-replacement": newTextScenario("Abcxxxdef 1bcxxxdef abcxxxdef", "overlap", "abcxxxdef"),
	})
}

func TestRevertKeepsLineEndings(t *testing.T) {
	startFixture(t).runScenarios(tree{"a": "a\nb\nc", "crlf": "a\r\nb\r\nc\r\n"}, map[string]scenario{
		"no-final-newline":    {[]tree{{"a": "A\nb\nc"}, {"a": "A\nb\nC"}}, nil, tree{"a": "a\nb\nC"}},
		"final-newline-added": {[]tree{{"a": "a\nb\nc\n"}, {"a": "A\nb\nc\n"}}, nil, tree{"a": "A\nb\nc"}},
		"appended-after-it":   {[]tree{{"a": "a\nb\nc\n"}, {"a": "a\nb\nc\nd\n"}}, tree{"a": "overlap"}, nil},
		"crlf":                {[]tree{{"crlf": "A\r\nb\r\nc\r\n"}, {"crlf": "A\r\nb\r\nC\r\n"}}, nil, tree{"crlf": "a\r\nb\r\nC\r\n"}},
		"converted":           {[]tree{{"crlf": "A\r\nb\r\nc\r\n"}, {"crlf": "A\nb\nc\n"}}, tree{"crlf": "overlap"}, nil},
	})
}

func TestRevertOfFilesThatAreNotText(t *testing.T) {
	binary, otherSubmodule, thirdSubmodule := "\x00\na\nb\nc\n", "submodule:"+strings.Repeat("cd", 20), "submodule:"+strings.Repeat("ef", 20)
	original := tree{
		"binary": binary, "text": "a\nb\nc\n", "link": "symlink:a\nb\nc", "module": campaigntest.Submodule,
		".gitattributes": "*.lock -merge\n*.log merge=union\n", "sub/a.lock": "a\nb\nc\n", "a.log": "a\n",
	}
	startFixture(t).runScenarios(original, map[string]scenario{
		"no-later-edit":   {[]tree{{"binary": "\x00", "text": "symlink:a", "link": "executable:", "module": otherSubmodule}}, nil, nil},
		"binary":          {[]tree{{"binary": "\x00\nA\nb\nc\n"}, {"binary": "\x00\nA\nb\nC\n"}}, tree{"binary": "unmergeable"}, nil},
		"binary-restored": {[]tree{{"binary": "\x00"}, {"binary": binary}}, tree{"binary": "removed"}, nil},
		"binary-mode":     {[]tree{{"binary": "\x00"}, {"binary": "executable:\x00"}}, nil, tree{"binary": "executable:" + binary}},
		"mode":            {[]tree{{"text": "executable:a\nb\nc\n"}, {"text": "executable:other"}}, nil, tree{"text": "other"}},
		"symlink":         {[]tree{{"link": "symlink:A\nb\nc"}, {"link": "symlink:A\nb\nC"}}, tree{"link": "unmergeable"}, nil},
		"now-a-symlink":   {[]tree{{"text": "A\nb\nc\n"}, {"text": "symlink:A\nb\nc\n"}}, tree{"text": "unmergeable"}, nil},
		"submodule":       {[]tree{{"module": otherSubmodule}, {"module": thirdSubmodule}}, tree{"module": "unmergeable"}, nil},
		"now-deleted":     {[]tree{{"text": "A\nb\nc\n"}, {"text": absent}}, tree{"text": "removed"}, nil},
		"attribute":       {[]tree{{"sub/a.lock": "A\nb\nc\n"}, {"sub/a.lock": "A\nb\nC\n"}}, tree{"sub/a.lock": "unmergeable"}, nil},
		"union":           {[]tree{{"a.log": "a\nb\n"}, {"a.log": "a\nb\nc\n"}}, tree{"a.log": "overlap"}, nil},
	})
}

func TestRevertOfFilesAndDirectoriesThatReplacedEachOther(t *testing.T) {
	toDirectory := tree{"file": absent, "file/part": "2"}
	startFixture(t).runScenarios(tree{"file": "1", "directory/a/b": "1"}, map[string]scenario{
		"own":           {[]tree{{"file": absent, "file/part": "2", "directory/a/b": absent, "directory": "2"}}, nil, nil},
		"now-directory": {[]tree{{"file": absent}, {"file/a": "3"}}, tree{"file": "collision"}, tree{"file": absent, "file/a": "3"}},
		"now-file": {
			[]tree{{"directory/a/b": absent}, {"directory": "3"}},
			tree{"directory/a/b": "collision"}, tree{"directory/a/b": absent, "directory": "3"},
		},
		"directory-grew": {
			[]tree{toDirectory, {"file/more": "3"}}, tree{"file": "collision"}, tree{"file": absent, "file/part": "2", "file/more": "3"},
		},
		"part-edited":   {[]tree{toDirectory, {"file/part": "3"}}, tree{"file": "collision", "file/part": "edited"}, nil},
		"two-creations": {[]tree{{"file": absent}, {"file/a": "3"}, {"file/a": absent}}, tree{"file/a": "collision"}, nil},
		"only-if-forced": {
			[]tree{{"file": "2", "directory/a/b": "2"}, {"file": absent, "file/a": "3", "directory/a/b": "3"}},
			tree{"file": "removed", "directory/a/b": "overlap"}, tree{"file": absent, "file/a": "3"},
		},
	})
}

func TestRevertResolvesKeptModesAndSequenceBases(t *testing.T) {
	f, ctx := startFixture(t), testcluster.NewContext(t)
	f.saveFiles("setup", tree{"kept": "executable:1", "recreated": "executable:1", "set": "1"})
	agent, err := f.Store.OpenAgent(ctx, "reverted")
	require.NoError(t, err)
	putFile := func(path string, base client.Base) client.Operation { return client.Put("d/"+path, []byte("2"), base) }
	first, second := client.BaseVersion(1), client.BaseSequence(1)
	for _, files := range [][]client.Operation{
		{putFile("kept", first), client.Delete("d/recreated", first), putFile("set", first).WithMode(client.ModeExecutable)},
		{putFile("kept", second), putFile("recreated", client.Base{}), putFile("set", second), client.Delete("d/never", client.Base{})},
		{putFile("kept", first)}, // loses
	} {
		_, err := agent.Save(ctx, client.Change{Files: files})
		require.NoError(t, err)
	}
	require.Contains(t, f.RunIn("", 1, "revert", "4").Stderr, "has status conflict")
	f.Run("revert", "--agent", "reverted", "--since", "1")
	require.Equal(t, tree{"kept": "executable:1", "recreated": "executable:1", "set": "1"}, f.readFiles())
}

func TestRevertRefusesAResultThatNoNewChangeMayHold(t *testing.T) {
	f := startFixture(t)
	f.SaveWithoutGitRules(save.File{Kind: client.KindPut, Path: "d/link", Mode: client.ModeSymlink})
	reasons, _ := f.requireRefusal("revert", f.saveFiles("reverted", tree{"link": absent, "other": "1"}), "--force")
	require.Equal(t, tree{"link": "unsavable"}, reasons)
}
