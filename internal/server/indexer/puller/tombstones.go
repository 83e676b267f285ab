package puller

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
)

// FetchForArchive is Fetch without the offer. It returns a tombstone for a put whose loss is among losses,
// and a *logquery.NoCopyError for any other that no log server has.
func (p *Puller) FetchForArchive(ctx context.Context, puts []change.Entry, losses cluster.AcceptedLosses) ([]content.Part, error) {
	parts, err := p.fetchWithBases(ctx, puts)
	missing, isMissing := errors.AsType[*logquery.NoCopyError](err)
	switch {
	case !isMissing || len(losses) == 0:
		return parts, err
	case len(puts) > 1:
		first, err := p.FetchForArchive(ctx, puts[:len(puts)/2], losses)
		if err != nil {
			return nil, err
		}
		second, err := p.FetchForArchive(ctx, puts[len(puts)/2:], losses)
		return slices.Concat(first, second), err
	case losses.PermitsTombstone(missing.Shard, puts[0].Version, missing.LackedBy):
		return []content.Part{{Encoding: change.EncodingLost}}, nil
	}
	return nil, err
}

// fetchWithBases also fails if a change.EncodingDelta lacks its base, unless the base's shard does not exist.
func (p *Puller) fetchWithBases(ctx context.Context, puts []change.Entry) ([]content.Part, error) {
	parts, err := p.fetchParts(ctx, puts, func(string, uint64, content.Part) {})
	for index := 0; index < len(parts) && err == nil; index++ {
		if parts[index].Encoding == change.EncodingDelta {
			parts[index], err = p.resolveDelta(ctx, &puts[index], parts[index])
		}
		if missing, isMissing := errors.AsType[*logquery.NoCopyError](err); isMissing && p.views.Get().ListShardServers(missing.Shard) == nil {
			err = nil
		}
	}
	return parts, err
}
