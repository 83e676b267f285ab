package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueSaveDeletesAFileThatMovedToAnOmittedPath(t *testing.T) {
	// A copy has no recorded inode on any file system.
	for name, testCase := range map[string]struct {
		files  tree
		script string
	}{
		"ignored directory":        {tree{".gitignore": "data/\n"}, "mv old new"},
		"moved rule":               {tree{"old/.gitignore": "*.log\n"}, "mv old new"},
		"recreated directory":      {tree{".gitignore": "*.log\n"}, "mv old new; mkdir -p old/data"},
		"empty file":               {tree{".gitignore": "*.log\n"}, "mv old new"},
		"ignored without inode":    {tree{".gitignore": "*.log\n"}, "cp -R old new; rm -r old"},
		"repository without inode": {tree{"main": "main"}, "git init --quiet new; cp -R old new; rm -r old"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", testCase.files)
			f.SaveFiles("setup", tree{"old/code": "code", "old/data/a.log": "expected"})
			directory := f.CreateCheckout()
			if name == "empty file" {
				runShell(t, directory, ": >old/data/a.log")
				f.RunIn(directory, 0, "save")
			}
			f.recordInodes(t, directory)
			runShell(t, directory, testCase.script)
			result := f.Invoke(testcluster.Invocation{Arguments: []string{"save"}, Directory: directory})
			require.Contains(t, []int{0, 1}, result.ExitCode, result.Stderr)
			knownissue.ExpectFailure(t, result.ExitCode == 1, "save refuses to publish only the deletion", f.Run("ls"))
		})
	}
}
