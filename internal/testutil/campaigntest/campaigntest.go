// Package campaigntest runs commands on a real cluster, and builds the trees that they work on.
package campaigntest

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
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

const ExitConflict = 3

// Tree maps paths to descriptions, as gittest.ReadTree does.
type Tree = map[string]string

// Absent, as a description, deletes the file.
const Absent = "absent:"

// EmptySymlink can be stored only by a put that keeps the mode of an existing symlink.
const EmptySymlink = "symlink:"

var Submodule = "submodule:" + strings.Repeat("ab", 20)

type Fixture struct {
	*testcluster.Cluster
	T     *testing.T
	Store *client.Client
}

// StartCluster starts a small cluster.
func StartCluster(t *testing.T) *Fixture {
	return NewFixture(t, testcluster.Start(t, "--sequencers", "1", "--indexers", "1"))
}

func NewFixture(t *testing.T, cluster *testcluster.Cluster) *Fixture {
	return &Fixture{cluster, t, cluster.Dial()}
}

// RunIn runs the CLI in directory, and requires the exit code.
func (f *Fixture) RunIn(directory string, expectedExitCode int, arguments ...string) testcluster.Result {
	f.T.Helper()
	result := f.Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
	require.Equal(f.T, expectedExitCode, result.ExitCode, "%q: %s%s", arguments, result.Stdout, result.Stderr)
	return result
}

// RunUntilKilled kills the command after a random part of maxDelay, and reports whether it had succeeded by then.
func (f *Fixture) RunUntilKilled(random *rand.Rand, maxDelay time.Duration, directory string, arguments ...string) bool {
	command := testcluster.NewCommand(f.T, testcluster.Invocation{Arguments: arguments, Directory: directory, Environment: f.GetEnvironment()})
	require.NoError(f.T, command.Start())
	timer := time.AfterFunc(maxDelay/2+time.Duration(random.Int64N(int64(maxDelay/2))), func() { _ = command.Process.Kill() })
	defer timer.Stop()
	return command.Wait() == nil
}

// RunWithKills repeats the command, killing it later each time, until it succeeds.
func (f *Fixture) RunWithKills(random *rand.Rand, directory string, arguments ...string) {
	f.T.Helper()
	for maxDelay := 10 * time.Millisecond; !f.RunUntilKilled(random, maxDelay, directory, arguments...); maxDelay += maxDelay / 8 {
		if maxDelay > 2*time.Second {
			f.RunIn(directory, 0, arguments...)
			return
		}
	}
}

func (f *Fixture) CreateCheckout(arguments ...string) string {
	f.T.Helper()
	directory := f.T.TempDir()
	f.Run(append([]string{"checkout", directory}, arguments...)...)
	return directory
}

func (f *Fixture) GetHead() uint64 {
	head, err := f.Store.GetHead(testcluster.NewContext(f.T))
	require.NoError(f.T, err)
	return head.Position
}

func ParseDescription(description string) (client.Mode, string) {
	for _, mode := range []client.Mode{client.ModeExecutable, client.ModeSymlink, client.ModeSubmodule} {
		if content, hasPrefix := strings.CutPrefix(description, mode.String()+":"); hasPrefix {
			return mode, content
		}
	}
	return client.ModeFile, description
}

// SaveFiles applies files as one change of agentName, and returns its position.
func (f *Fixture) SaveFiles(agentName string, files Tree) string {
	f.T.Helper()
	ctx := testcluster.NewContext(f.T)
	var paths []string
	for path := range files {
		paths = append(paths, path)
		if files[path] == EmptySymlink {
			f.SaveFiles(agentName, Tree{path: "symlink:target"})
		}
	}
	entries, err := f.Store.NewSnapshot(f.GetHead()).StatFiles(ctx, paths)
	require.NoError(f.T, err)
	change := client.Change{Message: "Edit\n\ndiff --git a/not b/patch"}
	for _, entry := range entries {
		mode, content := ParseDescription(files[entry.Path])
		operation := client.Put(entry.Path, []byte(content), client.BaseVersion(entry.Version)).WithMode(mode)
		if content == Absent {
			operation = client.Delete(entry.Path, client.BaseVersion(entry.Version))
		} else if files[entry.Path] == EmptySymlink {
			operation = operation.WithMode(client.ModeKeep)
		}
		change.Files = append(change.Files, operation)
	}
	agent, err := f.Store.OpenAgent(ctx, agentName)
	require.NoError(f.T, err)
	receipt, err := agent.Save(ctx, change)
	require.NoError(f.T, err)
	require.Equal(f.T, client.StatusApplied, receipt.Status, "%v", receipt.Conflicts)
	return fmt.Sprint(receipt.Position)
}

// ReplaceTree makes next the store's tree, in place of previous.
func (f *Fixture) ReplaceTree(previous, next Tree) string {
	files := Tree{}
	for path := range previous {
		files[path] = Absent
	}
	for path, description := range next {
		files[path] = description
	}
	return f.SaveFiles("replacer", files)
}

// EditFiles applies files to a directory.
func EditFiles(t *testing.T, directory string, files Tree) {
	for path, description := range files {
		fullPath := filepath.Join(directory, path)
		require.NoError(t, os.RemoveAll(fullPath))
		switch mode, content := ParseDescription(description); {
		case content == Absent:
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

// DescribeCheckout returns what a checkout of files holds.
func DescribeCheckout(files Tree) Tree {
	expected := Tree{}
	for path, description := range files {
		if expected[path] = description; strings.HasPrefix(description, "submodule:") {
			expected[path] = "directory:"
		}
	}
	return expected
}

func DecodeJSON(t *testing.T, text string) (decoded map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(text), &decoded), text)
	return decoded
}

// GenerateTree draws from few names, so that two trees differ by every change of type.
func GenerateTree(random *rand.Rand) Tree {
	descriptions := []string{
		"", "one\n", "one\ntwo\nno newline", "crlf\r\n", "\x00binary\xff", "\x00other", "executable:one\n", "executable:",
		"symlink:missing", "symlink:../..", Submodule, "submodule:" + strings.Repeat("cd", 20),
	}
	files := Tree{"always": fmt.Sprintln(random.Int())}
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

func GenerateManyFiles(count int, content string) Tree {
	files := Tree{}
	for index := range count {
		files[fmt.Sprintf("d%02d/f%04d", index%20, index)] = fmt.Sprintf("%s%d\n", content, index)
	}
	return files
}

func (f *Fixture) SendToGateway(method, path, body string) (status int, responseBody string) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(f.T), method, f.Servers[0]+path, strings.NewReader(body))
	require.NoError(f.T, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.T, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	return response.StatusCode, string(data)
}

func PrependDirectory(directory string, files Tree) Tree {
	moved := Tree{}
	for path, description := range files {
		moved[directory+"/"+path] = description
	}
	return moved
}

// WithTest returns a fixture of the same cluster that reports to the subtest t.
func (f *Fixture) WithTest(t *testing.T) *Fixture { return &Fixture{f.Cluster, t, f.Store} }
