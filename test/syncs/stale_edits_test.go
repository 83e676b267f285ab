package syncs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// Each case has the steps of a program that reads the file before a sync, and writes it afterwards.
func TestEditAcrossASyncIsAConflict(t *testing.T) {
	const edit, rename = "sed s/first/own/ file >temporary", "mv temporary file"
	for name, test := range map[string]struct {
		synced, before, after               string
		needsBirthTime, syncsMore, collects bool
	}{
		"rename":           {synced: "first\n1\n2\n3\nother\n", before: edit, after: rename},
		"write in place":   {synced: "first\n1\n2\n3\nlast\nother\n", before: edit, after: "cat temporary >file"},
		"second edit":      {synced: "first\n1\n2\n3\n", before: edit, after: "sed s/own/OWN/ temporary >file"},
		"second sync":      {synced: "first\n1\n2\n3\nother\n", before: edit, after: rename, syncsMore: true},
		"collected":        {synced: "first\n", before: edit, after: rename, needsBirthTime: true, collects: true},
		"deletion":         {synced: absent, before: edit, after: "cat temporary >file"},
		"at the same line": {synced: "other\n1\n2\n3\nlast\n", before: edit, after: rename, needsBirthTime: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"file": "first\n1\n2\n3\nlast\n", ".gitignore": "temporary\n"})
			directory := f.CreateCheckout()
			root, err := os.OpenRoot(directory)
			require.NoError(t, err)
			defer root.Close()
			if test.needsBirthTime && localfs.GetBirthTime(root, "file") == 0 {
				t.Skip("the file system has no birth times")
			}
			f.SaveFiles("other", tree{"file": test.synced})
			runShell(t, directory, test.before)
			f.RunIn(directory, 0, "sync")
			runShell(t, directory, test.after)
			if test.syncsMore {
				f.SaveFiles("other", tree{"file": "first\n1\nlater\n3\nother\n"})
				f.RunIn(directory, exitConflict, "sync")
			}
			if f.SaveFiles("other", tree{"unrelated": "1"}); test.collects {
				f.CollectHistory()
			}
			head := f.GetHead()
			require.Regexp(t, "file: (it undoes what a sync brought|changed here but deleted)", f.RunIn(directory, exitConflict, "save").Stderr)
			f.RunIn(directory, exitConflict, "save", "--rebase")
			require.Equal(t, head, f.GetHead())
			f.RunIn(directory, 0, "save", "--resolved", "file")
			require.Equal(t, head+1, f.GetHead())
		})
	}
}

func TestEditAfterASyncIsNoConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"rewritten": "1\n", "elsewhere": "1\n2\n", "partly": "1\n", "deleted": "1\n", "reverted": "1\n"})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"rewritten": "2\n", "elsewhere": "1\nother\n", "partly": "top\n1\nbottom\n", "deleted": absent})
	position := f.SaveFiles("other", tree{"reverted": "2\n"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "revert", position, "--no-commit")
	runShell(t, directory, "echo 3 >new; mv new rewritten; printf 'own\\nother\\n' >elsewhere; printf 'top\\n1\\n' >partly; echo new >deleted")
	f.RunIn(directory, 0, "save")
	runShell(t, directory, "echo 1 >rewritten")
	f.RunIn(directory, 0, "save")
	require.Equal(t, tree{"rewritten": "1\n", "elsewhere": "own\nother\n", "partly": "top\n1\n", "deleted": "new\n", "reverted": "1\n"},
		f.ReadStore())
}
