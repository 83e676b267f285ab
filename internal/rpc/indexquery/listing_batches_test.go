package indexquery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

// listDirectories omits the pages of every third position.
func (c *movingCluster) listDirectories(groupIndex int, request *protocol.ListDirectories) *protocol.DirectoryPages {
	response := &protocol.DirectoryPages{Pages: make([]*protocol.TreePage, len(request.Queries))}
	for index, query := range request.Queries {
		page := c.readTree(groupIndex, &protocol.ReadTree{Slots: request.Slots, Prefix: query.Prefix})
		if page.NewView != nil {
			return &protocol.DirectoryPages{SlotResponse: page.SlotResponse}
		} else if query.Position%3 != 0 {
			response.Pages[index] = page
		}
	}
	return response
}

func collectChildren(ctx context.Context, client *Client, position uint64, directory string) (paths []string, _ error) {
	for file, err := range client.ListDirectory(ctx, position, directory) {
		if err != nil {
			return paths, err
		}
		paths = append(paths, file.Path)
	}
	return paths, nil
}

// assignGroups gives each groupSize indexers an equal range of slots.
func assignGroups(dialer *transport.Dialer, groupSize int) {
	view := dialer.Views.Get().Clone()
	groups := slices.Collect(slices.Chunk(view.ListNodes(cluster.Indexer), groupSize))
	for index, members := range groups {
		slots := cluster.NewSlotRange(index*cluster.SlotCount/len(groups), (index+1)*cluster.SlotCount/len(groups))
		view.Groups = append(view.Groups, cluster.Group{ID: cluster.GroupID(index + 1), Members: members, Slots: slots})
	}
	view.Version++
	dialer.Views.Update(view)
}

func TestConcurrentListingsAreCompleteAndOrderedWhileSlotsMove(t *testing.T) {
	children, paths := make([][]string, 40), []string{}
	for directory := range children {
		for file := range directory {
			children[directory] = append(children[directory], fmt.Sprintf("d%02d/f%02d", directory, file))
		}
		paths = append(paths, children[directory]...)
	}
	c := startMovingCluster(t, 3, paths)
	assignGroups(c.client.dialer, 1)
	c.initial = c.client.dialer.Views.Get()
	for range 3 {
		var listings sync.WaitGroup
		for directory, expected := range children {
			listings.Go(func() {
				listed, err := collectChildren(t.Context(), c.client, uint64(directory), fmt.Sprintf("d%02d", directory))
				assert.NoError(t, err)
				assert.Equal(t, expected, listed)
			})
		}
		listings.Wait()
	}
}

// batchCall is a ListDirectories call that waits for its release.
type batchCall struct {
	ctx        context.Context
	queryCount int
	release    chan struct{}
}

// batchFixture has two groups. The first has one file in each directory, and passes its calls to the test. No batch's delay ends.
type batchFixture struct {
	t      *testing.T
	client *Client
	calls  chan batchCall
}

func startBatchFixture(t *testing.T) *batchFixture {
	f, nodes := &batchFixture{t: t, calls: make(chan batchCall, 8)}, []*calltest.Node{calltest.StartNode(t), calltest.StartNode(t)}
	for nodeIndex, node := range nodes {
		transport.HandleCall(node.Calls, protocol.ListDirectoriesCall, auth.Reader,
			func(ctx context.Context, request *protocol.ListDirectories) (*protocol.DirectoryPages, error) {
				response := new(protocol.DirectoryPages)
				for _, query := range request.Queries {
					files := []protocol.StoredFile{{Entry: change.Entry{Path: query.Prefix + "/file"}}}
					response.Pages = append(response.Pages, &protocol.TreePage{Files: files[nodeIndex:]})
				}
				if call := (batchCall{ctx, len(request.Queries), make(chan struct{})}); nodeIndex == 0 {
					f.calls <- call
					select {
					case <-call.release:
					case <-ctx.Done():
					}
				}
				return response, nil
			})
	}
	f.client = NewClient(calltest.NewDialer(t, cluster.Indexer, nodes...))
	assignGroups(f.client.dialer, 1)
	f.client.listings.latency, f.client.listings.maxDelay = 100*time.Hour, 100*time.Hour
	return f
}

// startListing returns once the batcher has the listing. Its result is the listing's error.
func (f *batchFixture) startListing(ctx context.Context, directory string) <-chan error {
	batcher, result := f.client.listings, make(chan error, 1)
	getPendingCount := func() int {
		batcher.mutex.Lock()
		defer batcher.mutex.Unlock()
		return batcher.pendingCount
	}
	previousCount := getPendingCount()
	go func() {
		listed, err := collectChildren(ctx, f.client, 1, directory)
		if err == nil {
			assert.Equal(f.t, []string{directory + "/file"}, listed)
		}
		result <- err
	}()
	require.Eventually(f.t, func() bool { return getPendingCount() > previousCount }, time.Minute, time.Millisecond)
	return result
}

func (f *batchFixture) finishCall(expectedQueryCount int) {
	call := <-f.calls
	require.Equal(f.t, expectedQueryCount, call.queryCount)
	close(call.release)
}

func TestOnlyOverlappingListingsWaitForABatch(t *testing.T) {
	f := startBatchFixture(t)
	for range 3 {
		result := f.startListing(t.Context(), "sequential")
		f.finishCall(1)
		require.NoError(t, <-result)
	}
	first, second := f.startListing(t.Context(), "first"), f.startListing(t.Context(), "second")
	f.finishCall(1)
	require.NoError(t, <-first)
	third := f.startListing(t.Context(), "third")
	f.finishCall(2)
	require.NoError(t, <-second)
	require.NoError(t, <-third)
}

func TestBatchEndsWithItsLastCaller(t *testing.T) {
	f := startBatchFixture(t)
	f.client.listings.peakPendingCount = 2
	for _, isAbandoned := range []bool{false, true} {
		firstContext, cancelFirst := context.WithCancel(t.Context())
		secondContext, cancelSecond := context.WithCancel(t.Context())
		first, second := f.startListing(firstContext, "first"), f.startListing(secondContext, "second")
		call := <-f.calls
		cancelFirst()
		require.ErrorIs(t, <-first, context.Canceled)
		if !isAbandoned {
			close(call.release)
			require.NoError(t, <-second)
		}
		cancelSecond()
		<-call.ctx.Done()
	}
}

func TestListingReportsWhyAGroupRefusesIt(t *testing.T) {
	nodes := []*calltest.Node{calltest.StartNode(t), calltest.StartNode(t)}
	for _, node := range nodes {
		node.Calls.UnservedError = apierror.New(apierror.Unavailable, "slot 1 is damaged")
	}
	client := NewClient(calltest.NewDialer(t, cluster.Indexer, nodes...))
	assignGroups(client.dialer, 1)
	require.Eventually(t, func() bool {
		_, err := collectChildren(t.Context(), client.WithPageTimeout(500*time.Millisecond), 1, "directory")
		return assert.ErrorIs(t, err, apierror.Unavailable) && strings.Contains(err.Error(), "slot 1 is damaged")
	}, time.Minute, time.Millisecond)
}
