package syncs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// killSyncWhen kills a sync as soon as the file at path contains text, and returns its standard error. The sync may have finished by then.
func (f *fixture) killSyncWhen(directory, path, text string) string {
	ctx := testcluster.NewContext(f.T)
	command := testcluster.NewCommandContext(ctx, f.T,
		testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory, Environment: f.GetEnvironment()})
	var stderr bytes.Buffer
	command.Stderr = &stderr
	require.NoError(f.T, command.Start())
	for content := []byte(nil); !bytes.Contains(content, []byte(text)); time.Sleep(100 * time.Microsecond) {
		require.NoError(f.T, ctx.Err())
		content, _ = os.ReadFile(filepath.Join(directory, path))
	}
	require.NoError(f.T, command.Process.Kill())
	_ = command.Wait()
	return stderr.String()
}

// runWithLimit is runIn under the shell's `ulimit` with the arguments in limit.
func (f *fixture) runWithLimit(limit, directory string, expectedExitCode int, arguments ...string) {
	f.T.Helper()
	command := testcluster.NewCommand(f.T, testcluster.Invocation{Arguments: arguments, Directory: directory, Environment: f.GetEnvironment()})
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", "ulimit " + limit + ` && exec "$@"`, "sh"}, command.Args...)
	output, _ := command.CombinedOutput()
	require.Equal(f.T, expectedExitCode, command.ProcessState.ExitCode(), "%q: %s", arguments, output)
}

func TestRerunOfAKilledSyncKeepsEditsOfNewFiles(t *testing.T) {
	f := startFixture(t)
	directories := map[string]string{"keep\n": f.CreateCheckout(), "keep\nremove\nadd\n": f.CreateCheckout()}
	files := campaigntest.GenerateManyFiles(300, "")
	files["a"] = "keep\nremove\n"
	f.SaveFiles("other", files)
	for content, directory := range directories {
		f.killSyncWhen(directory, "d00/f0000", "0") // the file after a
		campaigntest.EditFiles(t, directory, tree{"a": content})
		f.RunIn(directory, 0, "sync")
		files["a"] = content
		require.Equal(t, files, gittest.ReadTree(t, directory))
	}
}

func TestKilledSyncLosesNoConflictAndNoUpdateWithoutItsStagingDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", campaigntest.GenerateManyFiles(300, "old"))
	directory := f.CreateCheckout()
	f.SaveFiles("other", campaigntest.GenerateManyFiles(300, "new"))
	campaigntest.EditFiles(t, directory, tree{"d00/f0000": "own\n"})
	stderr := f.killSyncWhen(directory, "d00/f0000", "<<<<<<<")
	campaigntest.EditFiles(t, directory, tree{".cutlog/staging": absent})
	stderr += f.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory}).Stderr
	require.Contains(t, stderr, "d00/f0000: edit it to remove the conflict markers")
	f.RunIn(directory, 0, "sync")
	require.Regexp(t, "^conflict d00/f0000 .*\n$", f.RunIn(directory, 0, "changes").Stdout)
}

func TestKilledSyncsWithDifferentTargetsLeaveNoFalseEdit(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(3, 3))
	trees := []tree{{}}
	for range 10 {
		trees = append(trees, campaigntest.GenerateTree(random))
		f.ReplaceTree(trees[len(trees)-2], trees[len(trees)-1])
	}
	directory := f.CreateCheckout()
	for range 20 {
		position, startTime := random.IntN(len(trees)), time.Now()
		f.RunIn(directory, 0, "sync", "--at", fmt.Sprint(position))
		duration := time.Since(startTime)
		require.Equal(t, campaigntest.DescribeCheckout(trees[position]), gittest.ReadTree(t, directory))
		require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
		for range 3 {
			f.RunUntilKilled(random, duration, directory, "sync", "--at", fmt.Sprint(random.IntN(len(trees))))
			if random.IntN(3) == 0 {
				campaigntest.EditFiles(t, directory, tree{".cutlog/staging": absent})
			}
		}
	}
}

func TestSyncWhoseTargetDoesNotFitCanBeAbandoned(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"edited": "1", "old/deleted": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"edited": "2"})
	f.SaveFiles("other", tree{"old/deleted": absent, "out/small": "1", "out/large": strings.Repeat("x", 4<<20)})
	f.runWithLimit("-f 2048", directory, 1, "sync")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "cutlog sync --at 1")
	f.runWithLimit("-f 2048", directory, 0, "sync", "--at", "1")
	require.Equal(t, tree{"edited": "2", "old/deleted": "1"}, gittest.ReadTree(t, directory))
	f.runWithLimit("-f 2048", directory, 0, "save")
}

func TestCheckoutResumesAfterAShortFirstWriteOfItsState(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1"})
	for _, limit := range []string{"-f 1", "-f 8", "-f 12", "-f 24"} {
		directory := t.TempDir()
		f.runWithLimit(limit, directory, 1, "checkout", ".")
		f.RunIn(directory, 0, "checkout", ".")
	}
}

func TestDeepPathsNeedFewDescriptors(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	deepPath := strings.Repeat("a/", 300) + "file"
	f.SaveFiles("setup", tree{deepPath: "1"})
	f.runWithLimit("-n 256", directory, 0, "checkout", ".")
	campaigntest.EditFiles(t, directory, tree{deepPath: "2"})
	f.runWithLimit("-n 256", directory, 0, "save")
	require.Equal(t, "2", f.Run("cat", deepPath))
	f.runWithLimit("-n 256", directory, 0, "sync", "--at", "0")
	require.Empty(t, gittest.ReadTree(t, directory))
}

// The sync from position 3 to 4 had deleted logo, created added, and written a part of large. main.go has an edit.
func TestInterruptedSyncOfVersion2ResumesInBothDirections(t *testing.T) {
	f := startFixture(t)
	f.replayVersion2History()
	source := f.CreateCheckout()
	campaigntest.EditFiles(t, source, tree{"logo": absent, "added": "added\n", "large": strings.Repeat("line\n", 40000)})
	f.RunIn(source, 0, "save", "--agent", "setup")
	for _, position := range []string{"3", "4"} {
		directory := f.extractVersion2Checkout("testdata/checkout-v2-interrupted.zip")
		require.Contains(t, f.RunIn(directory, 0, "sync", "--at", position).Stderr, "large: an interrupted sync left it incomplete")
		require.Equal(t, "modified main.go\n", f.RunIn(directory, 0, "changes").Stdout)
	}
}
