package syncs

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func runShell(t *testing.T, directory, script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestWithheldFileStaysWithheldAtANewPath(t *testing.T) {
	f := startFixture(t)
	for name, scripts := range map[string][]string{
		"renamed directory":            {"mv web site"},
		"renamed file":                 {"mv web/.env settings"},
		"copied directory":             {"cp -r web site"},
		"rewritten and renamed":        {"echo SECRET=2 >new; mv new web/.env; mv web site"},
		"renamed twice":                {"mv web site", "echo SECRET=2 >new; mv new site/.env; mv site app"},
		"moved away and back":          {"mv web ../.cutlog/web", "cp -r ../.cutlog/web site"},
		"renamed withheld directory":   {"mv keys private; echo SECRET=2 >private/other"},
		"copy of a withheld directory": {"cp -r keys private"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			f.SaveFiles("setup", campaigntest.PrependDirectory(name, tree{".gitignore": ".env\nkeys/\n", "web/page": "1"}))
			directory := filepath.Join(f.CreateCheckout("--prefix", name), name)
			campaigntest.EditFiles(t, directory, tree{"web/.env": secret, "keys/key": secret})
			position := f.SaveFiles("other", tree{name + "/.gitignore": ""})
			f.RunIn(directory, 0, "sync")
			for index, script := range scripts {
				runShell(t, directory, script)
				campaigntest.EditFiles(t, directory, tree{fmt.Sprint("source/", index): "public"})
				if strings.HasPrefix(script, "cp ") {
					f.excludeRefusedPaths(filepath.Dir(directory))
				}
				f.RunIn(directory, 0, "save", "--allow-deletions")
				require.Equal(t, "public", f.Run("cat", fmt.Sprint(name, "/source/", index)))
			}
			require.NotContains(t, f.Run("diff", position), "SECRET")
			campaigntest.EditFiles(t, directory, tree{"../.cutlog/exclude": absent})
			f.RunIn(directory, 0, "save", "--include", ".")
			require.Equal(t, gittest.ReadTree(t, directory), gittest.ReadTree(t, filepath.Join(f.CreateCheckout("--prefix", name), name)))
		})
	}
}

func TestMovedWithheldFileIsNeitherMergedNorImported(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": ".env\nkeys/\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"web/.env": secret, "keys/private": secret, "keys/public": "1"})
	f.SaveFiles("other", tree{".gitignore": ""})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "mv web site")
	f.Run("import", directory, "--directory", "--replace")
	require.NotContains(t, f.Run("ls"), ".env")
	f.SaveFiles("other", tree{"site/.env": ""})
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "an ignored local file has its path")

	f.RunIn(directory, 0, "save", "--include", "keys/public")
	runShell(t, directory, "mv keys moved")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "keys/public is deleted")
	f.RunIn(directory, 0, "save", "--allow-deletions", "--include", "moved/public")
	require.NotContains(t, f.Run("diff", "0"), "SECRET")
}

func TestConflictFollowsARenamedDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old/text": "base\n", "old/gone": "base\n", "tracked": "base\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"old/text": "ours\n", "old/gone": "ours\n"})
	f.SaveFiles("other", tree{"old/text": "theirs\n", "old/gone": absent})
	f.RunIn(directory, exitConflict, "sync")
	runShell(t, directory, "mv old new; cp new/text tracked")
	campaigntest.EditFiles(t, directory, tree{"example": "<<<<<<< local\n=======\n>>>>>>> position 9\n"})
	f.RunIn(directory, exitConflict, "save")
	f.RunIn(directory, 0, "save", "old", "example")
	for _, path := range []string{"new/text", "new/gone", "tracked"} {
		require.Contains(t, f.RunIn(directory, exitConflict, "save", path).Stderr, path)
	}
	f.RunIn(directory, 0, "save", "--resolved", ".")
	runShell(t, directory, "echo more >>new/text")
	f.RunIn(directory, 0, "save")
}

func TestConflictSurvivesInAnIgnoredDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"generated/deep/api": "base\n", ".gitignore": "*.o\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"generated/deep/api": "ours\n", "generated/api.o": "1"})
	f.SaveFiles("other", tree{"generated/deep/api": absent, ".gitignore": "/generated/\n"})
	for _, command := range []string{"sync", "save", "save"} {
		f.RunIn(directory, exitConflict, command)
	}
	f.RunIn(directory, 0, "save", "--resolved", "generated/deep/api")
	require.Equal(t, ".gitignore\ngenerated/deep/api\n", f.Run("ls"))
}

func TestVersion2CheckoutFollowsARenameFromBeforeItsMigration(t *testing.T) {
	f := startFixture(t)
	f.replayVersion2History()
	directory := f.extractVersion2Checkout("testdata/checkout-v2.zip")
	runShell(t, directory, "mv web site")
	changes := f.RunIn(directory, 0, "changes")
	require.Contains(t, changes.Stdout, "conflict site/page")
	require.Contains(t, changes.Stderr, "skipped site/.env")
}
