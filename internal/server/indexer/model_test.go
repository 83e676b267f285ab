package indexer_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// comparison saves random changes, and compares every kind of read with the naive model.
type comparison struct {
	*fixture
	random *rand.Rand
	model  *resolvertest.Model
	agents []*client.Agent
}

func collectAll[T any](t *testing.T, elements iter.Seq2[T, error]) (collected []T) {
	for element, err := range elements {
		require.NoError(t, err)
		collected = append(collected, element)
	}
	return collected
}

func (c *comparison) choosePosition() uint64 { return c.random.Uint64N(uint64(len(c.model.Trees))) }

func (c *comparison) choosePrefix() string {
	if c.random.IntN(3) == 0 {
		return ""
	}
	return resolvertest.GeneratePath(c.random)
}

// generateOperation puts contents that differ in one line, so that they are stored as deltas.
func (c *comparison) generateOperation(path string) client.Operation {
	tree := c.model.Trees[len(c.model.Trees)-1]
	if c.random.IntN(8) == 0 {
		tree = c.model.Trees[c.choosePosition()]
	}
	base := client.BaseVersion(tree[path].Version)
	put := client.Put(path, fmt.Appendln(generateText(10_000), c.random.Uint64()), base)
	return []client.Operation{put, put, put, client.Delete(path, base), client.Delete(path, base), client.Assert(path, base)}[c.random.IntN(6)]
}

func (c *comparison) saveRandomChange() {
	var paths []string
	var operations []client.Operation
	for range 1 + c.random.IntN(3) {
		if path := resolvertest.GeneratePath(c.random); !slices.Contains(paths, path) {
			paths, operations = append(paths, path), append(operations, c.generateOperation(path))
		}
	}
	agent := c.agents[c.random.IntN(len(c.agents))]
	receipt, err := agent.Save(c.ctx, client.Change{Files: operations})
	require.NoError(c.t, err)
	published, err := c.client.GetChange(c.ctx, receipt.Position)
	require.NoError(c.t, err)
	locator := change.Locator{Shard: published.Shard, Segment: published.Segment, RecordHash: published.RecordHash}
	expected := c.model.ApplyRecord(agent.Name(), locator, codec.Append(nil, &published.Header))
	require.Equal(c.t, expected.Receipt, receipt)
}

func (c *comparison) checkTree(position uint64, prefix string) {
	snapshot, tree := c.client.NewSnapshot(position), c.model.Trees[position]
	head, err := snapshot.GetHead(c.ctx)
	require.NoError(c.t, err)
	require.Equal(c.t, c.model.GetHead(position), head)
	var expected, actual []change.Entry
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		if change.HasPrefix(path, prefix) {
			expected = append(expected, tree[path])
		}
	}
	require.Equal(c.t, expected, collectAll(c.t, snapshot.ListFiles(c.ctx, prefix)))
	for _, file := range collectAll(c.t, snapshot.ReadTree(c.ctx, prefix)) {
		require.Equal(c.t, file.SHA256, change.Hash(sha256.Sum256(file.Content)))
		actual = append(actual, file.Entry)
	}
	require.Equal(c.t, expected, actual)
	paths := []string{resolvertest.GeneratePath(c.random), resolvertest.GeneratePath(c.random), resolvertest.GeneratePath(c.random)}
	entries, err := snapshot.StatFiles(c.ctx, paths)
	require.NoError(c.t, err)
	for index, path := range paths {
		entry := tree[path]
		entry.Path = path
		require.Equal(c.t, entry, entries[index])
	}
}

func findEntry(tree resolvertest.Tree, path string) *change.Entry {
	if entry, found := tree[path]; found {
		return &entry
	}
	return nil
}

func (c *comparison) checkDifferences(from, to uint64, prefix string) {
	fromTree, toTree := c.model.Trees[from], c.model.Trees[to]
	union := maps.Clone(fromTree)
	maps.Copy(union, toTree)
	var expected []change.Difference
	for _, path := range slices.Sorted(maps.Keys(union)) {
		if change.HasPrefix(path, prefix) && fromTree[path] != toTree[path] {
			expected = append(expected, change.Difference{Path: path, Old: findEntry(fromTree, path), New: findEntry(toTree, path)})
		}
	}
	require.Equal(c.t, expected, collectAll(c.t, c.client.NewSnapshot(from).ListDifferences(c.ctx, to, prefix)))
}

func matchesFilter(filter client.HistoryFilter, published *change.Published) bool {
	hasPath, hasPrefix := filter.Path == "", filter.Prefix == ""
	for _, operation := range published.Operations {
		hasPath, hasPrefix = hasPath || operation.Path == filter.Path, hasPrefix || change.HasPrefix(operation.Path, filter.Prefix)
	}
	isInRange := published.Position >= filter.From && (filter.To == 0 || published.Position <= filter.To)
	return isInRange && hasPath && hasPrefix && (filter.Agent == "" || filter.Agent == published.Agent)
}

func (c *comparison) checkHistory(filter client.HistoryFilter) {
	var expected, actual protocol.HistoryPage
	for _, published := range c.model.History {
		if matchesFilter(filter, &published) {
			expected.Changes = append(expected.Changes, published)
		}
	}
	if filter.NewestFirst {
		slices.Reverse(expected.Changes)
	}
	if filter.Limit != 0 {
		expected.Changes = expected.Changes[:min(len(expected.Changes), int(filter.Limit))]
	}
	for _, published := range collectAll(c.t, c.client.ListHistory(c.ctx, filter)) {
		actual.Changes = append(actual.Changes, *published)
	}
	// The encoding makes nil and empty slices compare equal.
	if !bytes.Equal(codec.Append(nil, &expected), codec.Append(nil, &actual)) {
		require.Equal(c.t, expected, actual, "%+v", filter)
	}
}

func (c *comparison) checkChange(position uint64) {
	expected := c.model.History[position-1]
	// GetReceipt may return a durable receipt while the indexers are restarting.
	receipt, err := c.client.WaitForOutcome(c.ctx, expected.Agent, expected.Sequence)
	require.NoError(c.t, err)
	require.Equal(c.t, expected.Receipt, receipt)
	for _, put := range expected.ListPuts() {
		file, err := c.client.ReadChangeFile(c.ctx, position, put.Path)
		require.NoError(c.t, err)
		require.Equal(c.t, put.SHA256, change.Hash(sha256.Sum256(file.Content)))
	}
}

func (c *comparison) checkRandomReads() {
	c.checkChange(max(c.choosePosition(), 1))
	c.checkTree(c.choosePosition(), c.choosePrefix())
	c.checkDifferences(c.choosePosition(), c.choosePosition(), c.choosePrefix())
	filter := client.HistoryFilter{From: c.choosePosition() / 2, To: c.choosePosition(), NewestFirst: c.random.IntN(2) == 0}
	if filter.Limit = c.random.Uint64N(2) * c.random.Uint64N(90); c.random.IntN(2) == 0 {
		filter.Agent = resolvertest.FormatAgent(c.random.Uint32N(resolvertest.AgentCount + 1))
	}
	if filter.Prefix = c.choosePrefix(); c.random.IntN(3) == 0 {
		filter.Path, filter.Prefix = filter.Prefix, ""
	}
	c.checkHistory(filter)
}

func TestReadsFromSeveralGroupsAgreeWithTheModelAcrossRestarts(t *testing.T) {
	t.Parallel()
	c := &comparison{fixture: startFixture(t, "--indexers", "4"), random: rand.New(rand.NewPCG(1, 0)), model: resolvertest.NewModel()}
	for log := range uint32(resolvertest.AgentCount) {
		c.agents = append(c.agents, c.openAgent(resolvertest.FormatAgent(log)))
	}
	for round := range 3 {
		for range 200 {
			c.saveRandomChange()
		}
		for _, indexer := range c.indexers {
			if round%2 == 0 {
				indexer.Stop()
			} else {
				indexer.Kill()
			}
			indexer.Start()
		}
		for range 40 {
			c.checkRandomReads()
		}
	}
	c.checkHistory(client.HistoryFilter{})
}
