// Package campaign tests the commands from git import to git export, on real clusters.
package campaign

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const exitConflict = 3

// tree maps paths to descriptions, as gittest.ReadTree does.
type tree = map[string]string

// absent, as a description, deletes the file.
const absent = "absent:"

// emptySymlink can be stored only by a put that keeps the mode of an existing symlink.
const emptySymlink = "symlink:"

var submodule = "submodule:" + strings.Repeat("ab", 20)

type fixture struct {
	*testcluster.Cluster
	t     *testing.T
	store *client.Client
}

// startFixture also makes the test parallel.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startCluster(t)
}

func startCluster(t *testing.T) *fixture {
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	return &fixture{cluster, t, cluster.Dial()}
}

// runIn runs the CLI in directory, and requires the exit code.
func (f *fixture) runIn(directory string, expectedExitCode int, arguments ...string) testcluster.Result {
	f.t.Helper()
	result := f.Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
	require.Equal(f.t, expectedExitCode, result.ExitCode, "%q: %s%s", arguments, result.Stdout, result.Stderr)
	return result
}

// runUntilKilled kills the command after a random part of maxDelay, and reports whether it had succeeded by then.
func (f *fixture) runUntilKilled(random *rand.Rand, maxDelay time.Duration, directory string, arguments ...string) bool {
	command := testcluster.NewCommand(f.t, testcluster.Invocation{Arguments: arguments, Directory: directory, Environment: f.GetEnvironment()})
	require.NoError(f.t, command.Start())
	timer := time.AfterFunc(maxDelay/2+time.Duration(random.Int64N(int64(maxDelay/2))), func() { _ = command.Process.Kill() })
	defer timer.Stop()
	return command.Wait() == nil
}

// runWithKills repeats the command, killing it later each time, until it succeeds.
func (f *fixture) runWithKills(random *rand.Rand, directory string, arguments ...string) {
	f.t.Helper()
	for maxDelay := 10 * time.Millisecond; !f.runUntilKilled(random, maxDelay, directory, arguments...); maxDelay += maxDelay / 8 {
		if maxDelay > 2*time.Second {
			f.runIn(directory, 0, arguments...)
			return
		}
	}
}

func (f *fixture) createCheckout(arguments ...string) string {
	f.t.Helper()
	directory := f.t.TempDir()
	f.Run(append([]string{"checkout", directory}, arguments...)...)
	return directory
}

func (f *fixture) getHead() uint64 {
	head, err := f.store.GetHead(testcluster.NewContext(f.t))
	require.NoError(f.t, err)
	return head.Position
}

func parseDescription(description string) (client.Mode, string) {
	for _, mode := range []client.Mode{client.ModeExecutable, client.ModeSymlink, client.ModeSubmodule} {
		if content, hasPrefix := strings.CutPrefix(description, mode.String()+":"); hasPrefix {
			return mode, content
		}
	}
	return client.ModeFile, description
}

// saveFiles applies files as one change of agentName, and returns its position.
func (f *fixture) saveFiles(agentName string, files tree) string {
	f.t.Helper()
	ctx := testcluster.NewContext(f.t)
	var paths []string
	for path := range files {
		paths = append(paths, path)
		if files[path] == emptySymlink {
			f.saveFiles(agentName, tree{path: "symlink:target"})
		}
	}
	entries, err := f.store.NewSnapshot(f.getHead()).StatFiles(ctx, paths)
	require.NoError(f.t, err)
	change := client.Change{Message: "Edit\n\ndiff --git a/not b/patch"}
	for _, entry := range entries {
		mode, content := parseDescription(files[entry.Path])
		operation := client.Put(entry.Path, []byte(content), client.BaseVersion(entry.Version)).WithMode(mode)
		if content == absent {
			operation = client.Delete(entry.Path, client.BaseVersion(entry.Version))
		} else if files[entry.Path] == emptySymlink {
			operation = operation.WithMode(client.ModeKeep)
		}
		change.Files = append(change.Files, operation)
	}
	agent, err := f.store.OpenAgent(ctx, agentName)
	require.NoError(f.t, err)
	receipt, err := agent.Save(ctx, change)
	require.NoError(f.t, err)
	require.Equal(f.t, client.StatusApplied, receipt.Status, "%v", receipt.Conflicts)
	return fmt.Sprint(receipt.Position)
}

// replaceTree makes next the store's tree, in place of previous.
func (f *fixture) replaceTree(previous, next tree) string {
	files := tree{}
	for path := range previous {
		files[path] = absent
	}
	for path, description := range next {
		files[path] = description
	}
	return f.saveFiles("replacer", files)
}

// editFiles applies files to a directory.
func editFiles(t *testing.T, directory string, files tree) {
	for path, description := range files {
		fullPath := filepath.Join(directory, path)
		require.NoError(t, os.RemoveAll(fullPath))
		switch mode, content := parseDescription(description); {
		case content == absent:
		case mode == client.ModeSymlink:
			require.NoError(t, os.Symlink(content, fullPath))
		default:
			gittest.WriteFile(t, directory, path, content)
			if mode == client.ModeExecutable {
				require.NoError(t, os.Chmod(fullPath, 0o755))
			}
		}
	}
}

// describeCheckout returns what a checkout of files holds.
func describeCheckout(files tree) tree {
	expected := tree{}
	for path, description := range files {
		if expected[path] = description; strings.HasPrefix(description, "submodule:") {
			expected[path] = "directory:"
		}
	}
	return expected
}

func decodeJSON(t *testing.T, text string) (decoded map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(text), &decoded), text)
	return decoded
}

// generateTree draws from few names, so that two trees differ by every change of type.
func generateTree(random *rand.Rand) tree {
	descriptions := []string{
		"", "one\n", "one\ntwo\nno newline", "crlf\r\n", "\x00binary\xff", "\x00other", "executable:one\n", "executable:",
		"symlink:missing", "symlink:../..", submodule, "submodule:" + strings.Repeat("cd", 20),
	}
	files := tree{"always": fmt.Sprintln(random.Int())}
	var fillDirectory func(prefix string, depth int)
	fillDirectory = func(prefix string, depth int) {
		for _, name := range []string{"a", "a.b", "sp ace", "q\"\n\xff"} {
			if choice := random.IntN(4); choice == 0 && depth < 2 {
				fillDirectory(prefix+name+"/", depth+1)
			} else if choice > 1 {
				files[prefix+name] = descriptions[random.IntN(len(descriptions))]
			}
		}
	}
	fillDirectory("", 0)
	return files
}

func generateManyFiles(count int, content string) tree {
	files := tree{}
	for index := range count {
		files[fmt.Sprintf("d%02d/f%04d", index%20, index)] = fmt.Sprintf("%s%d\n", content, index)
	}
	return files
}
