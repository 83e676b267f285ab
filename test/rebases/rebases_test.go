// Package rebases tests rebases and contended updates on real processes.
package rebases

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const baseText, oursText, theirsText, mergedText = "1\n2\n3\n", "ours\n2\n3\n", "1\n2\ntheirs\n", "ours\n2\ntheirs\n"

// fixture has an agent that edits, and a rival that saves first.
type fixture struct {
	t            *testing.T
	store        *client.Client
	agent, rival *client.Agent
}

func newFixture(t *testing.T, c *testcluster.Cluster, name string) *fixture {
	store := c.Dial()
	return &fixture{t, store, openAgent(t, store, name), openAgent(t, store, name+"-rival")}
}

func openAgent(t *testing.T, store *client.Client, name string) *client.Agent {
	agent, err := store.OpenAgent(testcluster.NewContext(t), name)
	require.NoError(t, err)
	return agent
}

func newPut(path, content string, version uint64) client.Operation {
	return client.Put(path, []byte(content), client.BaseVersion(version))
}

func newChange(operations ...client.Operation) client.Change {
	return client.Change{Message: "Edit", Files: operations}
}

// saveAsRival returns the position of a change that must apply.
func (f *fixture) saveAsRival(operations ...client.Operation) uint64 {
	receipt, err := f.rival.Save(testcluster.NewContext(f.t), newChange(operations...))
	require.Equal(f.t, client.StatusApplied, receipt.Status, err)
	return receipt.Position
}

// createStaleBase returns a version of path with baseText, which the rival has replaced by theirsText.
func (f *fixture) createStaleBase(path string) uint64 {
	base := f.saveAsRival(newPut(path, baseText, 0))
	f.saveAsRival(newPut(path, theirsText, base))
	return base
}

func (f *fixture) readFile(path string) string {
	file, err := f.store.ReadFile(testcluster.NewContext(f.t), path)
	require.NoError(f.t, err)
	return string(file.Content)
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--indexers", "4")
	ctx := testcluster.NewContext(t)

	t.Run("a rebase keeps the other operations, and does not require the attempt that lost", func(t *testing.T) {
		f := newFixture(t, c, "merge")
		base, deleted := f.createStaleBase("merge/f"), f.saveAsRival(newPut("merge/deleted", "", 0))
		_, err := f.agent.Save(ctx, newChange(newPut("merge/own", "1", 0)))
		require.NoError(t, err)
		edit := newChange(newPut("merge/f", oursText, base), client.Delete("merge/deleted", client.BaseVersion(deleted)),
			client.Put("merge/own", []byte("2"), client.BaseSequence(1)))
		edit.RequiresPrevious = true
		receipt, err := f.agent.SaveWithRebase(ctx, edit)
		require.Equal(t, client.StatusApplied, receipt.Status, err)
		require.EqualValues(t, 3, receipt.Sequence)
		require.Equal(t, newPut("merge/f", oursText, base), edit.Files[0])
		require.Equal(t, []string{mergedText, "2"}, []string{f.readFile("merge/f"), f.readFile("merge/own")})
		_, err = f.store.ReadFile(ctx, "merge/deleted")
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.store.RebaseChange(ctx, "merge", 3)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})

	t.Run("a merge conflict is a receipt, and saves no second change", func(t *testing.T) {
		f := newFixture(t, c, "overlap")
		receipt, err := f.agent.SaveWithRebase(ctx, newChange(newPut("overlap", "1\n2\nours\n", f.createStaleBase("overlap"))))
		require.NoError(t, err)
		require.Equal(t, client.StatusConflict, receipt.Status)
		require.EqualValues(t, 2, f.agent.NextSequence())
		_, err = f.store.RebaseChange(ctx, "overlap", 1)
		require.ErrorIs(t, err, client.ErrMergeConflict)
	})

	t.Run("a later epoch that takes the next sequence fences the rebase", func(t *testing.T) {
		f := newFixture(t, c, "fenced")
		edit := newChange(newPut("fenced", oursText, f.createStaleBase("fenced")))
		lost, err := f.agent.Save(ctx, edit)
		require.NoError(t, err)
		_, err = openAgent(t, c.Dial(), "fenced").Save(ctx, newChange(newPut("fenced-later", "", 0)))
		require.NoError(t, err)
		receipt, err := f.agent.RetryWithRebase(ctx, edit, lost)
		require.ErrorIs(t, err, client.ErrFenced)
		require.Equal(t, lost, receipt)
		require.Equal(t, theirsText, f.readFile("fenced"))
	})

	t.Run("an agent that goroutines share rebases only its newest change", func(t *testing.T) {
		f := newFixture(t, c, "shared")
		var group errgroup.Group
		for index := range 20 {
			path := fmt.Sprint("shared/", index)
			edit := newChange(newPut(path, oursText, f.createStaleBase(path)))
			group.Go(func() error {
				_, err := f.agent.SaveWithRebase(ctx, edit)
				return err
			})
			_, err := f.agent.Submit(newChange(newPut(path+"-later", "", 0)))
			require.NoError(t, err)
		}
		require.NoError(t, group.Wait())
		var previous *client.PublishedChange
		for published, err := range f.store.ListHistory(ctx, client.HistoryFilter{Agent: "shared"}) {
			require.NoError(t, err)
			if path := published.Operations[0].Path; published.Status == client.StatusApplied && !strings.HasSuffix(path, "-later") {
				require.Equal(t, path, previous.Operations[0].Path)
			}
			previous = published
		}
	})

	t.Run("UpdateFiles puts, creates, deletes and asserts, and starts again after a conflict", func(t *testing.T) {
		f := newFixture(t, c, "update")
		base := f.saveAsRival(newPut("u/edited", "a", 0), newPut("u/deleted", "", 0), newPut("u/read", "b", 0))
		paths, callCount := []string{"u/read", "u/edited", "u/deleted", "u/created", "u/absent", "u/read"}, 0
		receipt, err := f.agent.UpdateFiles(ctx, paths, "", func(contents map[string][]byte) error {
			if callCount++; callCount == 1 {
				f.saveAsRival(newPut("u/read", "c", base))
			}
			contents["u/edited"][0], contents["u/created"] = contents["u/read"][0], nil
			delete(contents, "u/deleted")
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, callCount)
		require.Equal(t, []string{"c", ""}, []string{f.readFile("u/edited"), f.readFile("u/created")})
		published, err := f.store.GetChange(ctx, receipt.Position)
		require.NoError(t, err)
		var kinds []client.Kind
		for _, operation := range published.Operations {
			kinds = append(kinds, operation.Kind)
		}
		require.Equal(t, []client.Kind{client.KindAssert, client.KindPut, client.KindDelete, client.KindPut, client.KindAssert}, kinds)

		_, err = f.agent.UpdateFiles(ctx, paths, "", func(contents map[string][]byte) error {
			contents["u/unread"] = nil
			return nil
		})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})

	t.Run("agents that give up in their turn do not block the others", func(t *testing.T) {
		store, errClaimed := c.Dial(), errors.New("the task is claimed")
		var group errgroup.Group
		var claimCount atomic.Int32
		for index := range 30 {
			agent := openAgent(t, store, fmt.Sprint("claim-", index))
			group.Go(func() error {
				_, err := agent.Update(ctx, "claim", "", func(_ []byte, exists bool) ([]byte, error) {
					if exists {
						return nil, errClaimed
					}
					return []byte(agent.Name()), nil
				})
				if err == nil {
					claimCount.Add(1)
				} else if !errors.Is(err, errClaimed) {
					return err
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, 1, claimCount.Load())
	})
}
