// Package timeouts tests that every client call and command ends while the nodes that it needs are down or paused.
package timeouts

import (
	"context"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// outageCall is a command or a client call that cannot succeed without any one of neededRoles.
type outageCall struct {
	name        string
	neededRoles []cluster.Role
	run         func(context.Context) error
}

var (
	needsIndexers   = []cluster.Role{cluster.Indexer}
	needsSequencers = []cluster.Role{cluster.Sequencer}
	needsHead       = []cluster.Role{cluster.Indexer, cluster.Sequencer}
	needsSave       = []cluster.Role{cluster.Indexer, cluster.Sequencer, cluster.LogServer}
)

func getError[T any](_ T, err error) error { return err }

func getStreamError[T any](elements iter.Seq2[T, error]) error {
	for _, err := range elements {
		if err != nil {
			return err
		}
	}
	return nil
}

// addDeadline is for the calls that only their context bounds.
func addDeadline(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		return run(ctx)
	}
}

func listClientCalls(t *testing.T, c *testcluster.Cluster) []outageCall {
	ctx := testcluster.NewContext(t)
	dialClient := func(streamTimeout, readTimeout time.Duration) *client.Client {
		config := c.GetConfig()
		config.StreamTimeout, config.ReadTimeout, config.DisableCache = streamTimeout, readTimeout, true
		store, err := client.Dial(ctx, config)
		require.NoError(t, err)
		t.Cleanup(store.Abort)
		return store
	}
	plain, streams, reads := dialClient(0, 0), dialClient(time.Second, 0), dialClient(0, time.Second)
	file, err := plain.ReadFile(ctx, "a")
	require.NoError(t, err)
	published, err := plain.GetChange(ctx, 1)
	require.NoError(t, err)
	openAgent := func(name string) *client.Agent {
		agent, err := plain.OpenAgent(ctx, name)
		require.NoError(t, err)
		return agent
	}
	saver, replayer, updater := openAgent("saver"), openAgent("replayer"), openAgent("updater")
	put := client.Change{Files: []client.Operation{client.Put("new", nil, client.Base{})}}
	edit := func([]byte, bool) ([]byte, error) { return []byte("edited"), nil }
	tree, snapshot, entries := streams.NewSnapshot(1), reads.NewSnapshot(1), slices.Values([]client.Entry{file.Entry})
	var all client.HistoryFilter
	return []outageCall{
		{"ListHistory", needsHead, func(ctx context.Context) error { return getStreamError(streams.ListHistory(ctx, all)) }},
		{"FollowHistory", needsIndexers, func(ctx context.Context) error { return getStreamError(streams.FollowHistory(ctx, all)) }},
		{"ListChangeDifferences", needsIndexers, func(ctx context.Context) error {
			return getStreamError(streams.ListChangeDifferences(ctx, published))
		}},
		{"ReadEntries", needsIndexers, func(ctx context.Context) error { return getStreamError(streams.ReadEntries(ctx, entries)) }},
		{"ListFiles", needsIndexers, func(ctx context.Context) error { return getStreamError(tree.ListFiles(ctx, "")) }},
		{"ListDirectory", needsIndexers, func(ctx context.Context) error { return getStreamError(tree.ListDirectory(ctx, "")) }},
		{"ReadTree", needsIndexers, func(ctx context.Context) error { return getStreamError(tree.ReadTree(ctx, "")) }},
		{"ListDifferences", needsIndexers, func(ctx context.Context) error { return getStreamError(tree.ListDifferences(ctx, 0, "")) }},
		{"GetHead", needsHead, func(ctx context.Context) error { return getError(reads.GetHead(ctx)) }},
		{"OpenSnapshot", needsHead, func(ctx context.Context) error { return getError(reads.OpenSnapshot(ctx, "")) }},
		{"ResolvePosition", needsSequencers, func(ctx context.Context) error { return getError(reads.ResolvePosition(ctx, "tag")) }},
		{"ListTags", needsSequencers, func(ctx context.Context) error { return getError(reads.ListTags(ctx)) }},
		{"ReadFile", needsHead, func(ctx context.Context) error { return getError(reads.ReadFile(ctx, "a")) }},
		{"ReadLatestFile", needsIndexers, func(ctx context.Context) error { return getError(reads.ReadLatestFile(ctx, "a")) }},
		{"GetChange", needsIndexers, func(ctx context.Context) error { return getError(reads.GetChange(ctx, 1)) }},
		{"ReadChangeFile", needsIndexers, func(ctx context.Context) error { return getError(reads.ReadChangeFile(ctx, 1, "a")) }},
		{"ReadContent", needsIndexers, func(ctx context.Context) error { return getError(reads.ReadContent(ctx, file.Entry)) }},
		{"FindUndecodablePaths", needsIndexers, func(ctx context.Context) error {
			return getError(reads.FindUndecodablePaths(ctx, slices.Collect(entries)))
		}},
		{"Snapshot.GetHead", needsIndexers, func(ctx context.Context) error { return getError(snapshot.GetHead(ctx)) }},
		{"Snapshot.StatFile", needsIndexers, func(ctx context.Context) error { return getError(snapshot.StatFile(ctx, "a")) }},
		{"Snapshot.ReadFile", needsIndexers, func(ctx context.Context) error { return getError(snapshot.ReadFile(ctx, "a")) }},
		{"Snapshot.ReadFiles", needsIndexers, func(ctx context.Context) error {
			return getError(snapshot.ReadFiles(ctx, []string{"a"}))
		}},
		{"OpenAgent", needsSequencers, addDeadline(func(ctx context.Context) error { return getError(plain.OpenAgent(ctx, "new")) })},
		{"Save", needsSave, addDeadline(func(ctx context.Context) error { return getError(saver.Save(ctx, put)) })},
		{"SaveAt", needsSave, addDeadline(func(ctx context.Context) error { return getError(replayer.SaveAt(ctx, 1, put)) })},
		{"Update", needsSave, addDeadline(func(ctx context.Context) error {
			return getError(updater.Update(ctx, "updated", "", edit))
		})},
		{"GetReceipt", needsIndexers, addDeadline(func(ctx context.Context) error {
			return getError(plain.GetReceipt(ctx, "first", 1))
		})},
		{"WaitForOutcome", needsIndexers, addDeadline(func(ctx context.Context) error {
			return getError(plain.WaitForOutcome(ctx, "first", 1))
		})},
		{"SetTag", needsSequencers, addDeadline(func(ctx context.Context) error { return plain.SetTag(ctx, "tag", 1) })},
		{"DeleteTag", needsSequencers, addDeadline(func(ctx context.Context) error { return plain.DeleteTag(ctx, "tag") })},
	}
}

// listCommands gives each command a directory of its own, with a checkout that has an edit if the command needs one.
func listCommands(t *testing.T, c *testcluster.Cluster) (calls []outageCall) {
	for commandLine, neededRoles := range map[string][]cluster.Role{
		"archive": needsHead, "cat a": needsHead, "diff 0": needsHead, "head": needsHead, "log": needsHead, "ls": needsHead,
		"archive --at 1": needsIndexers, "cat a --at 1": needsIndexers, "diff 0 1": needsIndexers, "log --to 1": needsIndexers,
		"ls --at 1": needsIndexers, "show 1": needsIndexers, "watch": needsHead, "verify": needsHead, "outcome first 1": needsIndexers,
		"tag": needsSequencers, "tag name 1": needsHead, "checkout new": needsHead, "checkout new --at 1": needsIndexers,
		"export . --branch exported": needsHead, "export . --branch exported --at 1": needsHead,
		"sync": needsHead, "restore a": needsIndexers, "save --agent save": needsSave, "import .": needsSave, "revert 1": needsSave,
		"put put --agent put --base-version 0": needsSave, "rm b --agent rm --force": needsSave, "mv c moved --agent mv": needsSave,
	} {
		invocation := testcluster.Invocation{
			Arguments: strings.Fields(commandLine + " --timeout 2s"), Directory: t.TempDir(), Environment: []string{"CUTLOG_CACHE_BYTES=0"},
		}
		switch invocation.Arguments[0] {
		case "sync", "restore", "save":
			c.Run("checkout", invocation.Directory, "--timeout", testcluster.Timeout.String())
		case "export":
			require.NoError(t, exec.CommandContext(t.Context(), "git", "init", "--bare", invocation.Directory).Run())
		}
		require.NoError(t, os.WriteFile(filepath.Join(invocation.Directory, "a"), []byte("edited"), 0o600))
		if invocation.Arguments[0] == "import" {
			require.NoError(t, os.Rename(filepath.Join(invocation.Directory, "a"), filepath.Join(invocation.Directory, "imported")))
		}
		calls = append(calls, outageCall{commandLine, append(slices.Clone(neededRoles), cluster.Gateway), func(context.Context) error {
			if result := c.Invoke(invocation); result.ExitCode != 0 {
				return fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
			}
			return nil
		}})
	}
	return calls
}

// causePattern accepts any role, because a loaded machine may exhaust a timeout before the call reaches the failed nodes.
const causePattern = `(?s)unavailable: .*(indexer|resolver|sequencer|log ?server|gateway|connect to|has no outcome)`

func TestEveryCallEndsWhileItsNodesAreUnavailable(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Indexer, cluster.Sequencer, cluster.LogServer, cluster.Gateway} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprint(role, " isPaused=", isPaused), func(t *testing.T) {
				t.Parallel()
				c := testcluster.Start(t, "--sequencers", "1")
				var puts []client.Operation
				for _, path := range []string{"a", "b", "c"} {
					puts = append(puts, client.Put(path, []byte(path), client.Base{}))
				}
				agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "first")
				require.NoError(t, err)
				_, err = agent.Save(testcluster.NewContext(t), client.Change{Files: puts})
				require.NoError(t, err)
				calls := append(listClientCalls(t, c), listCommands(t, c)...)
				for _, node := range c.ListNodes(role) {
					if isPaused {
						node.Pause()
						defer node.Resume()
					} else {
						node.Kill()
					}
				}
				ctx := testcluster.NewContext(t)
				var group sync.WaitGroup
				for _, call := range calls {
					if slices.Contains(call.neededRoles, role) {
						group.Go(func() { assert.Regexp(t, causePattern, fmt.Sprint(call.run(ctx)), call.name) })
					}
				}
				group.Wait()
				require.NoError(t, ctx.Err(), "a call ignored its timeout")
			})
		}
	}
}
