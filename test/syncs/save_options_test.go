package syncs

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSaveLosesIfAnAssertedFileHasChanged(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"src/api/a": "1", "src/api.go": "1", "src/main": "1", "docs/a": "1"})
	directory := f.CreateCheckout("--prefix", "src")
	for index, test := range []struct{ asserted, changed string }{{"api/a", "api/a"}, {"api", "api/a"}, {"absent", "absent"}} {
		campaigntest.EditFiles(t, directory, tree{"src/main": fmt.Sprint("edit ", index)})
		f.SaveFiles("other", tree{"src/" + test.changed: fmt.Sprint("other ", index)})
		for _, rebase := range []string{"--rebase=false", "--rebase", "--rebase"} {
			stderr := f.RunIn(directory+"/src", exitConflict, "save", "--assert", test.asserted, rebase).Stderr
			require.Contains(t, stderr, "src/"+test.changed+": ")
		}
		f.RunIn(directory, 0, "sync")
		f.SaveFiles("other", tree{"src/api.go": fmt.Sprint("unrelated ", index)})
		f.RunIn(directory+"/src", 0, "save", "--assert", test.asserted, "--assert", "main")
	}
	require.Contains(t, f.RunIn(directory, 1, "save", "--assert", "docs/a").Stderr, "outside the checkout's prefixes")
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save", "--assert", "src").Stdout)
}

func TestKilledSaveWithAnAssertionAppearsOnce(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(6, 6))
	f.SaveFiles("setup", tree{"api": "1"})
	directory := f.CreateCheckout()
	for round := range 4 {
		campaigntest.EditFiles(t, directory, tree{"main": fmt.Sprint(round)})
		f.RunWithKills(random, directory, "save", "--assert", "api")
		require.EqualValues(t, 2+round, f.GetHead())
	}
}

func TestConcurrentSavesWithRebaseKeepEveryEdit(t *testing.T) {
	const checkoutCount = 6
	f, text := startFixture(t), formatNumberedLines("line", 3*checkoutCount)
	f.SaveFiles("setup", tree{"file": text})
	var commands []*exec.Cmd
	for index := range checkoutCount {
		directory := f.CreateCheckout()
		campaigntest.EditFiles(t, directory, tree{"file": strings.Replace(text, fmt.Sprintf("line_%d ", 3*index), "edit ", 1)})
		commands = append(commands, testcluster.NewCommand(t, testcluster.Invocation{
			Arguments: []string{"save", "--rebase", "--timeout", "1m"}, Directory: directory, Environment: f.GetEnvironment(),
		}))
	}
	overlapping := f.CreateCheckout()
	for _, command := range commands {
		require.NoError(t, command.Start())
	}
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
	stored := f.Run("cat", "file")
	require.Equal(t, checkoutCount, strings.Count(stored, "edit "))

	campaigntest.EditFiles(t, overlapping, tree{"file": strings.Replace(text, "line_0 ", "own ", 1)})
	stderr := f.RunIn(overlapping, exitConflict, "save", "--rebase", "--resolved", ".", "--timeout", "1m").Stderr
	require.Contains(t, stderr, "file: edit it to remove the conflict markers")
	require.Equal(t, stored, f.Run("cat", "file"))
}

func TestPatchOfTheChangesAppliesWithGit(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"text": "a\nb\n", "binary": "\x00a", "gone": "1", "mode": "1", "type": "1"})
	directory, other := f.CreateCheckout(), f.CreateCheckout()
	require.Empty(t, f.RunIn(directory, 0, "changes", "--patch").Stdout)
	f.SaveFiles("other", tree{"text": "a\nb\nlater\n"})
	campaigntest.EditFiles(t, directory, campaigntest.GenerateManyFiles(40, ""))
	campaigntest.EditFiles(t, directory,
		tree{"text": "a\nB\n", "binary": "\x00b", "gone": absent, "mode": "executable:1", "type": "symlink:text", "latin": "\xe9\n"})
	patchDirectory := t.TempDir()
	gittest.WriteFile(t, patchDirectory, "patch", f.RunIn(directory, 0, "changes", "--patch").Stdout)
	runShell(t, other, "git init --quiet; git apply "+patchDirectory+"/patch")
	require.Equal(t, gittest.ReadTree(t, directory), gittest.ReadTree(t, other))
	lines := f.RunIn(directory, 0, "changes", "--patch", "--json").Stdout
	require.Regexp(t, `"path":"text","kind":"modified","mode":"file","patch":"diff --git .*-b\\n\+B\\n"`, lines)
	require.Contains(t, lines, `"path":"latin","kind":"added","mode":"file","patch_base64":`)
}
