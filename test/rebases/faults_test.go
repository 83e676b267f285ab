package rebases

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	sharedPath = "manifest"
	// agentVariable makes the test binary the process of that agent, which stops after the edit in lastEditVariable.
	agentVariable, lastEditVariable = "REBASE_TEST_AGENT", "REBASE_TEST_LAST_EDIT"
	resumedLine                     = "resumed"
)

func TestMain(m *testing.M) {
	if name := os.Getenv(agentVariable); name == "" {
		m.Run()
	} else if err := runAgentProcess(name); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// resumeEdit finishes the edit of an agent's previous process, and returns its number, which is the message.
func resumeEdit(ctx context.Context, store *client.Client, agent *client.Agent) (int, error) {
	if agent.NextSequence() == 1 {
		return 0, nil
	}
	receipt, err := store.WaitForOutcome(ctx, agent.Name(), agent.NextSequence()-1)
	if err == nil && receipt.Status == client.StatusConflict {
		var rebased client.Change
		if rebased, err = store.RebaseChange(ctx, agent.Name(), receipt.Sequence); err == nil {
			fmt.Println(resumedLine)
			receipt, err = agent.SaveWithRebase(ctx, rebased)
		}
	}
	if err != nil {
		return 0, err
	}
	published, err := store.GetChange(ctx, receipt.Position)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(published.Message)
}

// runAgentProcess appends numbered lines, and prints each number first. It keeps no state outside the cluster.
func runAgentProcess(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	lastEdit, _ := strconv.Atoi(os.Getenv(lastEditVariable))
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		return err
	}
	defer store.Close()
	agent, err := store.OpenAgent(ctx, name)
	if err != nil {
		return err
	}
	number, err := resumeEdit(ctx, store, agent)
	for number++; err == nil && number <= lastEdit; number++ {
		var file client.File
		if file, err = store.ReadLatestFile(ctx, sharedPath); err == nil {
			fmt.Println(number)
			put := client.Put(sharedPath, fmt.Appendln(file.Content, name, number), client.BaseVersion(file.Version))
			_, err = agent.SaveWithRebase(ctx, client.Change{Message: strconv.Itoa(number), Files: []client.Operation{put}})
		}
	}
	return err
}

// agentProcess is a running runAgentProcess.
type agentProcess struct {
	command *exec.Cmd
	lines   *bufio.Scanner
}

func startAgentProcess(t *testing.T, c *testcluster.Cluster, name string, lastEdit int) agentProcess {
	executable, err := os.Executable()
	require.NoError(t, err)
	environment := append(c.GetEnvironment(), agentVariable+"="+name, lastEditVariable+"="+strconv.Itoa(lastEdit))
	command := testcluster.NewCommand(t, testcluster.Invocation{Binary: executable, Environment: environment})
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	return agentProcess{command, bufio.NewScanner(output)}
}

// kill returns the rest of the process's output.
func (p agentProcess) kill(t *testing.T) (lines []string) {
	require.NoError(t, p.command.Process.Kill())
	for p.lines.Scan() {
		lines = append(lines, p.lines.Text())
	}
	require.ErrorContains(t, p.command.Wait(), "killed")
	return lines
}

// The union driver keeps both copies of a line that is saved twice, so the file shows every duplicate.
func TestEachEditAppliesOnceWhileAgentsAndNodesAreKilled(t *testing.T) {
	t.Parallel()
	const agentCount, minResumeCount, unlimited = 4, 8, 1 << 30
	c := testcluster.Start(t)
	f, random := newFixture(t, c, "setup"), rand.New(rand.NewPCG(1, 2))
	f.saveAsRival(newPut(".gitattributes", sharedPath+" merge=union\n", 0), newPut(sharedPath, "", 0))
	processes, lastEdits, resumeCount := map[string]agentProcess{}, map[string]int{}, 0
	var names []string
	for index := range agentCount {
		names = append(names, fmt.Sprint("agent", index))
		processes[names[index]] = startAgentProcess(t, c, names[index], unlimited)
	}
	// A process is killed once it has started an edit.
	killAgent := func(name string) {
		process := processes[name]
		require.True(t, process.lines.Scan())
		for _, line := range append([]string{process.lines.Text()}, process.kill(t)...) {
			if line == resumedLine {
				resumeCount++
			} else if number, err := strconv.Atoi(line); err == nil {
				lastEdits[name] = number
			}
		}
	}
	victims := slices.Concat(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.LogServer)[:1], c.ListNodes(cluster.Sequencer)[:1])
	for round := 0; round < len(victims) || resumeCount < minResumeCount; round++ {
		if round < len(victims) {
			victims[round].Kill()
		}
		for range agentCount {
			name := names[random.IntN(agentCount)]
			killAgent(name)
			processes[name] = startAgentProcess(t, c, name, unlimited)
		}
		if round < len(victims) {
			victims[round].Start()
			c.WaitUntilHealthy()
		}
	}
	var expected []string
	for _, name := range names {
		killAgent(name)
		last := startAgentProcess(t, c, name, lastEdits[name]+1)
		require.NoError(t, last.command.Wait())
		for number := range lastEdits[name] + 1 {
			expected = append(expected, fmt.Sprintln(name, number+1))
		}
	}
	requireSameLines(t, expected, f.readFile(sharedPath))
	appliedCount := 0
	for published, err := range f.store.ListHistory(testcluster.NewContext(t), client.HistoryFilter{From: 2}) {
		if require.NoError(t, err); published.Status == client.StatusApplied {
			appliedCount++
		}
	}
	require.Equal(t, len(expected), appliedCount)
}

func requireSameLines(t *testing.T, expected []string, content string) {
	slices.Sort(expected)
	require.Equal(t, expected, slices.Sorted(strings.Lines(content)))
}

// Both members of the group fail in turn, so one of them has the queue.
func TestContendedUpdatesContinueWhileAnIndexerIsPaused(t *testing.T) {
	t.Parallel()
	const agentCount = 30
	c := testcluster.Start(t)
	f, ctx := newFixture(t, c, "setup"), testcluster.NewContext(t)
	var expected []string
	for _, indexer := range c.ListNodes(cluster.Indexer) {
		var group errgroup.Group
		started, retrying := make(chan struct{}), make(chan struct{}, 1)
		for index := range agentCount {
			agent := openAgent(t, f.store, fmt.Sprint(indexer.Name, "-", index))
			expected = append(expected, agent.Name()+"\n")
			group.Go(func() error {
				_, err := agent.Update(ctx, sharedPath, "", func(content []byte, _ bool) ([]byte, error) {
					if <-started; agent.NextSequence() > 1 {
						wakeup.Notify(retrying)
					}
					return fmt.Appendln(content, agent.Name()), nil
				})
				return err
			})
		}
		close(started)
		<-retrying
		indexer.Pause()
		require.NoError(t, group.Wait())
		indexer.Resume()
		c.WaitUntilHealthy()
	}
	requireSameLines(t, expected, f.readFile(sharedPath))
}
