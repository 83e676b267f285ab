package indexquery

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// fileRead is one VisitFiles.
type fileRead struct {
	client      *Client
	queries     []protocol.FileQuery
	withContent bool
	visitFile   func(index int, file *protocol.StoredFile)
}

// ReadFiles returns the results of any number of queries, all at the returned position.
func (c *Client) ReadFiles(
	ctx context.Context, at protocol.PositionSelector, queries []protocol.FileQuery, withContent bool,
) (uint64, []protocol.StoredFile, error) {
	results := make([]protocol.StoredFile, len(queries))
	position, err := c.VisitFiles(ctx, at, queries, withContent, func(index int, file *protocol.StoredFile) { results[index] = *file })
	if err != nil {
		return 0, nil, err
	}
	return position, results, nil
}

// VisitFiles is ReadFiles for a caller that keeps no response. It passes each result to visitFile when it arrives, on several goroutines.
func (c *Client) VisitFiles(
	ctx context.Context, at protocol.PositionSelector, queries []protocol.FileQuery, withContent bool,
	visitFile func(index int, file *protocol.StoredFile),
) (uint64, error) {
	if len(queries) == 0 {
		state, err := c.GetState(ctx, at)
		return state.Position, err
	}
	read := fileRead{c, queries, withContent, visitFile}
	indexes := make([]int, len(queries))
	for index := range indexes {
		indexes[index] = index
	}
	if err := read.readFromOwners(ctx, &at, indexes); err != nil {
		return 0, err
	}
	return at.Position, nil
}

// readFromOwners asks the groups in parallel, once the first response has turned at into an exact position.
func (r *fileRead) readFromOwners(ctx context.Context, at *protocol.PositionSelector, indexes []int) error {
	slots := make([]cluster.Slot, len(indexes))
	for offset, index := range indexes {
		slots[offset] = cluster.GetPathSlot(r.queries[index].Path)
	}
	routes := r.client.planRoutes(cluster.NewSlotSet(slots...))
	if len(routes) == 1 {
		return r.readFromOwner(ctx, at, routes[0], indexes)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, destination := range routes {
		var owned []int
		for offset, index := range indexes {
			if destination.slots.Contains(slots[offset]) {
				owned = append(owned, index)
			}
		}
		if at.Mode == protocol.AtPosition {
			group.Go(func() error { return r.readFromOwner(ctx, at, destination, owned) })
		} else if err := r.readFromOwner(ctx, at, destination, owned); err != nil {
			return errors.Join(err, group.Wait())
		}
	}
	return group.Wait()
}

func (r *fileRead) readFromOwner(ctx context.Context, at *protocol.PositionSelector, destination route, indexes []int) error {
	for len(indexes) > 0 {
		request := protocol.ReadFiles{At: *at, Files: r.selectQueries(indexes), WithContent: r.withContent, IsRepeat: r.client.isRepeat}
		response, err := callAtPosition(ctx, r.client, &request.At, func(ctx context.Context) (*protocol.Files, error) {
			return callOwner(ctx, r.client, destination, protocol.ReadFilesCall, &request)
		})
		switch {
		case errors.Is(err, errRedirected):
			return r.readFromOwners(ctx, at, indexes)
		case err != nil:
			return err
		case len(response.Files) == 0 || len(response.Files) > len(request.Files):
			return apierror.New(apierror.Unavailable, "an indexer returned %d files for %d paths", len(response.Files), len(request.Files))
		}
		if at.Mode != protocol.AtPosition {
			*at = protocol.PositionSelector{Position: response.Position}
		}
		for offset := range response.Files {
			file := &response.Files[offset]
			file.Path = request.Files[offset].Path
			r.visitFile(indexes[offset], file)
		}
		indexes = indexes[len(response.Files):]
	}
	return nil
}

// selectQueries returns as many of the first queries as fit in one request.
func (r *fileRead) selectQueries(indexes []int) []protocol.FileQuery {
	const maxPathBytes = protocol.MaxRequestBytes / 2
	queries := make([]protocol.FileQuery, 0, min(len(indexes), protocol.MaxFileQueryCount))
	for pathBytes := 0; len(queries) < cap(queries) && pathBytes <= maxPathBytes; {
		query := r.queries[indexes[len(queries)]]
		queries, pathBytes = append(queries, query), pathBytes+len(query.Path)
	}
	return queries
}
