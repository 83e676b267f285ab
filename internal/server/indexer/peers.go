package indexer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

const (
	peerInterval = time.Second
	peerTimeout  = 2 * time.Second
)

// peer is another indexer that answers.
type peer struct {
	cluster.Node
	client   *indexquery.Client
	position uint64
	// head is its state at the position of the comparison.
	head change.Head
}

// queryPeers runs query on all peers at once, and returns those for which it succeeded.
func queryPeers(ctx context.Context, peers []*peer, query func(context.Context, *peer) error) []*peer {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var group sync.WaitGroup
	answered := make([]*peer, len(peers))
	for peerIndex, queried := range peers {
		group.Go(func() {
			if query(ctx, queried) == nil {
				answered[peerIndex] = queried
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(answered, func(queried *peer) bool { return queried == nil })
}

// monitorPeers ends with errDiverged or errCheckpointReady, or with nil when ctx does.
func (r *replica) monitorPeers(ctx context.Context) error {
	for {
		view := r.environment.Views.Get()
		var peers []*peer
		for _, id := range view.ListNodes(cluster.Indexer) {
			if member, _ := view.FindNode(id); id != r.environment.Self.ID {
				peers = append(peers, &peer{Node: member, client: indexquery.NewNodeClient(r.environment.Dialer, id)})
			}
		}
		indexerCount := len(peers) + 1
		peers = queryPeers(ctx, peers, func(ctx context.Context, queried *peer) error {
			statistics, err := queried.client.GetStatistics(ctx)
			queried.position = statistics.Position
			return err
		})
		if err := r.compareHistories(ctx, peers, indexerCount); err != nil {
			return err
		}
		if r.copyCheckpointIfFaster(ctx, peers) {
			return errCheckpointReady
		}
		select {
		case <-time.After(peerInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

// compareHistories compares the hashes at a position that all current peers have.
func (r *replica) compareHistories(ctx context.Context, peers []*peer, indexerCount int) error {
	ownPosition := r.index.GetHead().Position
	peers = slices.DeleteFunc(slices.Clone(peers), func(other *peer) bool { return other.position+minCopyLag < ownPosition })
	position := ownPosition
	for _, other := range peers {
		position = min(position, other.position)
	}
	own, err := r.index.GetState(ctx, position)
	if err != nil {
		return nil //nolint:nilerr // the index is closing, and reports damage itself
	}
	peers = queryPeers(ctx, peers, func(ctx context.Context, queried *peer) (err error) {
		queried.head, err = queried.client.GetState(ctx, protocol.At{Position: position})
		return err
	})
	var names []string
	voteCounts := map[change.Head]int{}
	for _, other := range peers {
		if other.head == own {
			continue
		}
		names = append(names, other.Name)
		if voteCounts[other.head]++; voteCounts[other.head] > indexerCount/2 {
			return fmt.Errorf("%w at position %d", errDiverged, position)
		}
	}
	if len(names) == 0 {
		r.disagreement.Store(nil)
	} else {
		r.disagreement.Store(new(fmt.Sprintf("its history differs from that of %s, and no majority of the indexers outvotes it; "+
			"add or start another indexer, which decides by rebuilding from the logs", strings.Join(names, ", "))))
	}
	return nil
}
