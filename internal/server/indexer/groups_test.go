package indexer_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// findNameIn returns a name whose slots, as an agent and as the directory of each of files, are in slots.
func findNameIn(slots cluster.SlotSet, files ...string) string {
	for number := 0; ; number++ {
		name := fmt.Sprint("name", number)
		isOutside := func(file string) bool { return !slots.Contains(cluster.GetPathSlot(name + "/" + file)) }
		if !slices.ContainsFunc(files, isOutside) && slots.Contains(cluster.GetAgentSlot(name)) {
			return name
		}
	}
}

func TestOutcomesContinueWhileAWholeGroupIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--indexers", "4")
	groups := f.dialer.Views.Get().ListGroups()
	require.Len(t, groups, 2)
	lostName, otherName := findNameIn(groups[0].Slots, "first", "second"), findNameIn(groups[1].Slots, "file")
	f.agent = f.openAgent(lostName)
	f.save(makeCreation(lostName + "/first"))
	lost := slices.DeleteFunc(slices.Clone(f.indexers), func(node *testcluster.Node) bool {
		return !slices.Contains(groups[0].Members, node.GetID())
	})
	for _, member := range lost {
		member.Kill()
		member.Wipe()
	}

	require.Equal(t, change.StatusApplied, f.save(makeCreation(lostName+"/second"), makeCreation(otherName+"/file")).Status)
	expected := change.Conflict{Path: lostName + "/first", Reason: change.VersionMismatch, Position: 1, Agent: lostName}
	require.Equal(t, []change.Conflict{expected}, f.save(makeCreation(lostName+"/first")).Conflicts)
	require.Equal(t, otherName+"/file", f.Run("cat", otherName+"/file"))
	ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
	defer cancel()
	_, err := f.client.ReadFile(ctx, lostName+"/second")
	require.Error(t, err)
	require.NotErrorIs(t, err, apierror.NotFound)

	for _, member := range lost {
		member.Start()
	}
	require.Equal(t, lostName+"/second", f.Run("cat", lostName+"/second"))
	f.waitForReceipts(lost[0])
}

// incrementCounter reads each of its edits back, and lists the tree at its position.
func incrementCounter(ctx context.Context, connection *client.Client, agent *client.Agent, fileCount, expected int) error {
	path := agent.Name() + "/counter"
	receipt, err := agent.Update(ctx, path, "", func(content []byte, _ bool) ([]byte, error) {
		value, err := strconv.Atoi(string(content))
		return fmt.Append(nil, value+1), err
	})
	if err != nil {
		return err
	}
	contents := map[string]string{}
	for file, err := range connection.NewSnapshot(receipt.Position).ReadTree(ctx, "") {
		if err != nil {
			return err
		}
		contents[file.Path] = string(file.Content)
	}
	if len(contents) != fileCount || contents[path] != strconv.Itoa(expected) {
		return fmt.Errorf("the tree at position %d is %v, expected %d files and %d at %s", receipt.Position, contents, fileCount, expected, path)
	}
	return nil
}

// startCounters edits and reads until the returned function is called.
func (f *fixture) startCounters() (stop func()) {
	const agentCount, fileCount = 6, 200
	var creations []client.Operation
	for number := range fileCount {
		creations = append(creations, client.Put(fmt.Sprintf("counter%d/counter", number), []byte("0"), client.BaseVersion(0)))
	}
	f.save(creations...)
	var group errgroup.Group
	var isStopped atomic.Bool
	for number := range agentCount {
		agent := f.openAgent(fmt.Sprint("counter", number))
		group.Go(func() (err error) {
			for value, isLast := 1, false; err == nil && !isLast; value++ {
				time.Sleep(20 * time.Millisecond)
				isLast = isStopped.Load()
				err = incrementCounter(f.t.Context(), f.client, agent, fileCount, value)
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(f.t, group.Wait())
	}
}

// waitForGroups waits until there are groupCount groups of two members with equal shares.
func (f *fixture) waitForGroups(groupCount int) (groups []cluster.Group) {
	testcluster.WaitUntil(f.t, func() error {
		f.dialer.RefreshView()
		groups = f.dialer.Views.Get().ListGroups()
		if slices.ContainsFunc(groups, func(group cluster.Group) bool {
			return len(group.Members) != 2 || len(group.Joining) > 0 || group.Slots.Len() != cluster.SlotCount/groupCount
		}) {
			return fmt.Errorf("the groups are %+v", groups)
		}
		return nil
	})
	return groups
}

func TestGroupIsAddedAndMemberIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	firstVersion := f.dialer.Views.Get().Version
	stop := f.startCounters()
	f.AddNode("added-1", cluster.Indexer)
	f.AddNode("added-2", cluster.Indexer)
	moved := f.waitForGroups(2)[1].Slots

	t.Log("the old owner redirects a client that has the first slot map")
	request := protocol.ReadFiles{Files: []protocol.FileQuery{{Path: findNameIn(moved, "file") + "/file"}}}
	request.ViewVersion = firstVersion
	testcluster.WaitUntil(t, func() error {
		response, err := transport.CallNode(f.ctx, f.dialer, f.indexers[0].GetID(), protocol.ReadFilesCall, &request)
		if err == nil && (response.NewView == nil || len(response.Files) > 0) {
			return errors.New("the old owner still serves the slot")
		}
		return err
	})

	f.AddNode("replacement", cluster.Indexer)
	f.RemoveNode(f.indexers[0])
	f.waitForGroups(2)
	t.Log("only the replacement is left of the first group")
	f.indexers[1].Kill()
	stop()
}

func TestEditIsReadableWhileTheShardOfItsBaseIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--log-servers", "6")
	text := generateText(20_000)
	base, err := f.client.GetChange(f.ctx, f.save(client.Put("file", text, client.BaseVersion(0))).Position)
	require.NoError(t, err)
	require.Equal(t, string(text), f.Run("cat", "file"))
	shard, _ := f.dialer.Views.Get().FindShard(base.Shard)
	for _, server := range f.ListNodes(cluster.LogServer) {
		if slices.Contains(shard.Members[:], server.GetID()) {
			server.Kill()
		}
	}
	f.agent, text = f.openAgent("editor"), append(text, "edit"...)
	edit, err := f.client.GetChange(f.ctx, f.save(client.Put("file", text, client.BaseVersion(base.Position))).Position)
	require.NoError(t, err)
	require.Equal(t, change.StatusApplied, edit.Status)
	require.Less(t, edit.Operations[0].StoredSize, uint32(1000), "the edit must be a delta")
	require.Equal(t, string(text), f.Run("cat", "file"))
}
