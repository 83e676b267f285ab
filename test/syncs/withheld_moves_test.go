package syncs

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// requireMoveIsRefused runs editScript, moves the file to each kind of omitted path, and follows the advice of the refusal.
func requireMoveIsRefused(t *testing.T, editScript string) {
	for name, target := range map[string]string{"over a withheld file": ".env", "into a newly ignored path": "renamed.log"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := f.createWithheldCheckout(".env\n", tree{"source": "PORT=80\n"}, tree{".env": secret})
			f.RunIn(directory, 0, "changes") // records the inode
			runShell(t, directory, editScript+"; mv source "+target)
			f.SaveFiles("other", tree{".gitignore": "*.log\n"})
			f.RunIn(directory, 0, "sync")
			f.RunIn(directory, 0, "changes")
			refusal := f.RunIn(directory, 1, "save").Stderr
			require.Contains(t, refusal, "source may have moved to "+target)
			require.Equal(t, ".gitignore\nsource\n", f.Run("ls"))
			arguments, _ := findAdvisedCommands(t, refusal)
			f.RunIn(directory, 0, arguments...)
			require.ElementsMatch(t, []string{".gitignore", target}, strings.Fields(f.Run("ls")))
		})
	}
}

func TestSaveRefusesHalfOfAMoveThatWasRewrittenInPlace(t *testing.T) {
	skipWithoutRecordedInodes(t)
	requireMoveIsRefused(t, "echo PORT=81 >source")
}

func skipWithoutRecordedInodes(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	isTracked, err := localfs.TracksMappedWrites(root, "clock")
	require.NoError(t, err)
	if !isTracked || localfs.GetBirthTime(root, ".") == 0 {
		t.Skip("the file system of TMPDIR has no signatures or no birth times")
	}
}

func TestPlainDeletionsAreSavedBesideSimilarOmittedFiles(t *testing.T) {
	const header = "// License 1\n// License 2\n// License 3\n"
	f, template, source := startFixture(t), formatNumberedLines("setting", 10), formatNumberedLines("code", 10)
	directory := f.createWithheldCheckout(".env\n/log\n",
		tree{"example": template, "doc.go": header + "package a\n", "main.go": header, "old.ts": source, "unused": "text\n", "code": "code\n"},
		tree{".env": template + secret, "log": "first\n"})
	campaigntest.EditFiles(t, directory, tree{"build/version.go": header + "package b\n", "build/old.js": source + "// built\n"})
	campaigntest.EditFiles(t, directory, tree{"out/bundle": "code\nbuilt\n"})
	f.SaveFiles("other", tree{".gitignore": "out/\n"})
	f.RunIn(directory, 0, "sync")
	campaigntest.EditFiles(t, directory, tree{"doc.go": absent, "code": absent})
	f.SaveFiles("other", tree{".gitignore": "out/\nbuild/\n"})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, `rm example; cp .env new; echo PORT=2 >>new; mv new .env
		rm unused log; echo second >log; mv old.ts new.ts; echo edit >>new.ts`)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nmain.go\nnew.ts\n", f.Run("ls"))
}

func TestDeletionOfASourceIsSavedBesideItsNewlyIgnoredOutput(t *testing.T) {
	f, early, late := startFixture(t), formatNumberedLines("early", 30), formatNumberedLines("late", 30)
	f.SaveFiles("setup", tree{"early.ts": early, "late.ts": late})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"dist/early.js": early + "// built\n", "dist/late.js": late + "// built\n", "early.ts": absent})
	f.SaveFiles("other", tree{".gitignore": "dist/\n"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"late.ts": absent})
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\n", f.Run("ls"))
}
