package indexquery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// One FindWinners has up to winnerRequestsPerGroup requests of maxWinnerQueryCount queries in flight to each group.
const maxWinnerQueryCount, winnerRequestsPerGroup = 512, 4

// winnerRead is one FindWinners.
type winnerRead struct {
	client   *Client
	position uint64
	queries  []protocol.WinnerQuery

	mutex   sync.Mutex
	winners []protocol.Winner
}

// FindWinners returns the results of any number of queries at a published position. Only a node may call it.
func (c *Client) FindWinners(ctx context.Context, position uint64, queries []protocol.WinnerQuery) ([]protocol.Winner, error) {
	read := winnerRead{client: c, position: position, queries: queries, winners: make([]protocol.Winner, len(queries))}
	indexes := make([]int, len(queries))
	for index := range indexes {
		indexes[index] = index
	}
	return read.winners, read.readFromOwners(ctx, cluster.AllSlots, indexes)
}

// readFromOwners sends the query of a file to its owner, and that of a directory to all owners of slots.
func (r *winnerRead) readFromOwners(ctx context.Context, slots cluster.SlotSet, indexes []int) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, destination := range r.client.planRoutes(slots) {
		var owned []int
		for _, index := range indexes {
			if query := &r.queries[index]; query.IsDirectory || destination.slots.Contains(cluster.GetPathSlot(query.Path)) {
				owned = append(owned, index)
			}
		}
		for chunk := range slices.Chunk(owned, max(len(owned)/winnerRequestsPerGroup+1, maxWinnerQueryCount)) {
			group.Go(func() error { return r.readFromOwner(ctx, destination, chunk) })
		}
	}
	return group.Wait()
}

func (r *winnerRead) readFromOwner(ctx context.Context, destination route, indexes []int) error {
	for len(indexes) > 0 {
		request := protocol.ReadWinners{Position: r.position}
		for pathBytes := 0; len(request.Queries) < min(len(indexes), maxWinnerQueryCount) && pathBytes <= protocol.MaxRequestBytes/2; {
			query := r.queries[indexes[len(request.Queries)]]
			request.Queries, pathBytes = append(request.Queries, query), pathBytes+len(query.Path)+len(query.After)
			if query.IsDirectory {
				request.Slots = destination.slots
			} else {
				request.Slots.Add(cluster.GetPathSlot(query.Path))
			}
		}
		response, err := callOwner(ctx, r.client, destination, protocol.ReadWinnersCall, &request)
		switch {
		case errors.Is(err, errRedirected):
			return r.readFromOwners(ctx, destination.slots, indexes)
		case err != nil:
			return err
		case len(response.Winners) == 0 || len(response.Winners) > len(request.Queries):
			return apierror.New(apierror.Unavailable, "an indexer returned %d winners for %d paths", len(response.Winners), len(request.Queries))
		}
		r.mergeWinners(indexes, response.Winners)
		indexes = indexes[len(response.Winners):]
	}
	return nil
}

// mergeWinners keeps the lowest path of all groups.
func (r *winnerRead) mergeWinners(indexes []int, winners []protocol.Winner) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, winner := range winners {
		if current := &r.winners[indexes[offset]]; winner.Position != 0 && (current.Position == 0 || winner.Path < current.Path) {
			*current = winner
		}
	}
}
