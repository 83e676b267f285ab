package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/server/indexer/puller"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// This file runs a slot job's production fetch over a model of the log servers' responses. The simulated archive keeps no content.

// contentModel has, by position, what a run knows about lost content.
type contentModel struct {
	// isAccepted is set if no server could read the record when the operator accepted a loss.
	isAccepted, isTombstone map[uint64]bool
	// cachedBy has an indexer that needs no log server for the content.
	cachedBy map[uint64]*process
	// rebuildingServer, unless nil, cannot tell whether it has a record.
	rebuildingServer *process
}

func newContentModel() contentModel {
	return contentModel{isAccepted: map[uint64]bool{}, isTombstone: map[uint64]bool{}, cachedBy: map[uint64]*process{}}
}

// fetchContent fails the run at a tombstone for content that exists, or whose loss the operator has not accepted.
func (p *process) fetchContent(ctx context.Context, rows []protocol.SlotRow, losses cluster.AcceptedLosses) error {
	s := p.simulation
	var puts []change.Entry
	for index := range rows {
		if row := &rows[index]; row.Kind == protocol.PutRow && row.Size > 0 && s.contents.cachedBy[row.Position] != p {
			puts = append(puts, row.GetEntry())
		}
	}
	parts, err := puller.New(ctx, p.views, logReader{p}, nil).FetchForArchive(ctx, puts, losses)
	for index, part := range parts {
		if position := puts[index].Version; part.Encoding == change.EncodingLost {
			if s.contents.isTombstone[position] = true; !s.contents.isAccepted[position] || s.contents.cachedBy[position] != nil {
				s.fail("%s archived a tombstone for position %d, which is not an accepted loss", p.name, position)
			}
			s.countPath(tombstonePath)
		}
	}
	return err
}

// logReader models logquery.Client for one indexer.
type logReader struct{ *process }

// ReadContent implements puller.LogReader.
func (r logReader) ReadContent(_ context.Context, locators []change.Locator) ([][]byte, error) {
	for _, locator := range locators {
		if err := r.findRecord(locator); err != nil {
			return nil, err
		}
	}
	return make([][]byte, len(locators)), nil
}

func (r logReader) findRecord(locator change.Locator) error {
	s, missing := r.simulation, &logquery.NoCopyError{Shard: locator.Shard, Cause: logquery.ErrNoCopy}
	servers, isTrimmed := r.views.Get().ListShardServers(locator.Shard), false
	for _, id := range servers {
		server := s.getNode(id)
		if server.machine == nil || server == s.contents.rebuildingServer {
			continue
		}
		record, err := server.storage.(logStorage).ReadRecord(locator.Segment, locator.Sequence)
		if err == nil && record.Link.Hash.Matches(locator.RecordHash) {
			return nil
		}
		isTrimmed = isTrimmed || errors.Is(err, logstore.ErrTrimmed)
		missing.LackedBy = append(missing.LackedBy, cluster.ServerBoot{Node: id, Boot: server.boot})
	}
	if slices.ContainsFunc(servers, func(id cluster.NodeID) bool { return s.getNode(id).machine == nil }) {
		return errors.New("a log server is down")
	} else if isTrimmed {
		return logquery.ErrTrimmed
	}
	return missing
}
