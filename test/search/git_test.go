// Package search tests searches on real processes.
package search

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"go/build"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var sourceDirectories = flag.String("source-directories", "archive,encoding,regexp,text", "directories of GOROOT/src, or . for all")

// grepCase has the arguments of the same search for cutlog grep and git grep.
type grepCase struct{ cutlog, git []string }

func newCommonCase(arguments ...string) grepCase { return grepCase{arguments, arguments} }

var grepCases = []grepCase{
	newCommonCase("agentMarker"), newCommonCase("ErrUnexpectedEOF"), newCommonCase("-i", "readfrom|AGENTMARKER1"),
	newCommonCase("-F", "[]byte(s)"),
	newCommonCase("-l", "^package [a-m]"), newCommonCase(`^func \([a-z] \*[A-Z][a-z]+\) [A-Z]`), newCommonCase("[0-9]{5}[a-f][0-9]$"),
	newCommonCase("ustar"), newCommonCase("special$"), newCommonCase("special"), newCommonCase("^.$", "text"),
	newCommonCase("absentIdentifier"),
	{[]string{"--glob", "*_test.go", "Fatalf", "encoding"}, []string{"Fatalf", "--", ":(glob)encoding/**/*_test.go"}},
}

func createRepository(t *testing.T) string {
	repository := gittest.InitRepository(t)
	for directory := range strings.SplitSeq(*sourceDirectories, ",") {
		require.NoError(t, os.CopyFS(filepath.Join(repository, directory), os.DirFS(filepath.Join(build.Default.GOROOT, "src", directory))))
	}
	for name, content := range map[string]string{
		"crlf": "\ufeffspecial\r\nspecial\r\n", "latin1": "caf\xe9 special\n", "binary": "special\x00", "empty": "", "unterminated": "\nspecial",
		"long-line": strings.Repeat("x", 300_000) + "special\n",
	} {
		gittest.WriteFile(t, repository, "cases/"+name, content)
	}
	require.NoError(t, os.Symlink("special", filepath.Join(repository, "cases/link")))
	gittest.RunGit(t, repository, "add", "--force", ".")
	gittest.RunGit(t, repository, "commit", "--message", "first")
	return repository
}

// edit is an applied change of one file.
type edit struct {
	position      uint64
	path, content string
}

// editFiles moves the marker of an agent to random offsets of paths, and now and then deletes one, until ctx ends.
func editFiles(ctx context.Context, store *client.Client, agentIndex int, paths []string, isDone *atomic.Bool, record func(edit)) error {
	agent, err := store.OpenAgent(ctx, fmt.Sprint("agent-", agentIndex))
	random, marker := rand.New(rand.NewPCG(uint64(agentIndex), 0)), fmt.Sprint("agentMarker", agentIndex)
	for err == nil && !isDone.Load() {
		path := paths[random.IntN(len(paths))]
		var files []client.File
		if files, err = readHeadFiles(ctx, store, path); err != nil {
			break
		}
		text, base := strings.ReplaceAll(string(files[0].Content), marker, ""), client.BaseVersion(files[0].Version)
		offset := random.IntN(len(text) + 1)
		text = text[:offset] + []string{marker, "\n"}[random.IntN(2)] + text[offset:]
		operation := client.Put(path, []byte(text), base)
		if files[0].Version != 0 && random.IntN(100) == 0 {
			operation, text = client.Delete(path, base), ""
		}
		var receipt client.Receipt
		if receipt, err = agent.Save(ctx, client.Change{Files: []client.Operation{operation}}); receipt.Status == client.StatusApplied {
			record(edit{receipt.Position, path, text})
		}
	}
	return err
}

func readHeadFiles(ctx context.Context, store *client.Client, paths ...string) ([]client.File, error) {
	snapshot, err := store.OpenSnapshot(ctx, "")
	if err != nil {
		return nil, err
	}
	return snapshot.ReadFiles(ctx, paths)
}

func TestGrepAgreesWithGitWhileAgentsSaveAndIndexersFail(t *testing.T) {
	t.Parallel()
	c, repository, ctx := testcluster.Start(t), createRepository(t), testcluster.NewContext(t)
	c.Run("import", repository)
	store, paths := c.Dial(), strings.Split(gittest.RunGit(t, repository, "ls-files", "encoding/[a-h]*.go"), "\n")
	var mutex sync.Mutex
	var edits []edit
	var agents errgroup.Group
	var isDone atomic.Bool
	var editCount atomic.Int64
	var positions []uint64
	addHeadPosition := func() {
		position, err := store.ResolvePosition(ctx, "")
		require.NoError(t, err)
		positions = append(positions, position)
	}
	addHeadPosition()
	for index := range 2 {
		agents.Go(func() error {
			return editFiles(ctx, store, index, paths, &isDone, func(applied edit) {
				mutex.Lock()
				defer mutex.Unlock()
				edits = append(edits, applied)
				editCount.Add(1)
			})
		})
	}
	type observation struct {
		position uint64
		grepCase
		testcluster.Result
	}
	var observations []observation
	indexers := c.ListNodes(cluster.Indexer)
	for round, injectFault := range []func(){
		func() {}, indexers[0].Kill, func() { indexers[0].Wipe(); indexers[0].Start(); c.WaitUntilHealthy() }, indexers[1].Kill,
		func() { // the slots then move to a new group during these searches and the next
			indexers[1].Start()
			c.AddNode("indexer-3", cluster.Indexer)
			c.AddNode("indexer-4", cluster.Indexer)
		},
		c.WaitUntilHealthy,
	} {
		previousCount := editCount.Load()
		testcluster.WaitUntil(t, func() error {
			if editCount.Load() < previousCount+10 {
				return fmt.Errorf("the agents have applied %d edits", editCount.Load())
			}
			return nil
		})
		addHeadPosition()
		results := make([]observation, 2*len(grepCases))
		var searches errgroup.Group
		for index := range results {
			position := positions[len(positions)-1]
			if index%2 == 1 {
				position = positions[round/2]
			}
			searches.Go(func() error {
				arguments := append([]string{"grep", "--timeout", "2m", "--at", strconv.FormatUint(position, 10)}, grepCases[index/2].cutlog...)
				results[index] = observation{position, grepCases[index/2], c.Invoke(testcluster.Invocation{Arguments: arguments})}
				return nil
			})
			if index == len(grepCases) {
				injectFault()
			}
		}
		require.NoError(t, searches.Wait())
		observations = append(observations, results...)
	}
	isDone.Store(true)
	require.NoError(t, agents.Wait())

	slices.SortFunc(edits, func(a, b edit) int { return cmp.Compare(a.position, b.position) })
	slices.SortStableFunc(observations, func(a, b observation) int { return cmp.Compare(a.position, b.position) })
	for _, observed := range observations {
		for ; len(edits) > 0 && edits[0].position <= observed.position; edits = edits[1:] {
			gittest.WriteFile(t, repository, edits[0].path, edits[0].content) // an empty file stands for a deleted one
		}
		command := gittest.NewGitCommand(repository, append([]string{"grep", "-n", "-E"}, observed.git...)...)
		command.Env = append(command.Env, "LC_ALL=C")
		expected, _ := command.Output()
		require.Equal(t, command.ProcessState.ExitCode(), observed.ExitCode, "%q: %s", observed.cutlog, observed.Stderr)
		require.Equal(t, string(expected), observed.Stdout, "%q at position %d", observed.cutlog, observed.position)
	}
}
