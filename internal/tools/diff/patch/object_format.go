package patch

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// tagsTimeout keeps patches readable while the sequencers, which hold the tags, are down.
const tagsTimeout = 3 * time.Second

// needsSHA256IDs reports whether the store has an import from a SHA-256 repository.
// The tags come first, because the imports of earlier releases left no marker.
func needsSHA256IDs(ctx context.Context, store ContentReader) (bool, error) {
	timeout := tagsTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	tagsCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tags, err := store.ListTags(tagsCtx)
	if err != nil {
		return HasSHA256Marker(ctx, store)
	}
	return slices.ContainsFunc(tags, func(tag protocol.Tag) bool { return tag.Name == protocol.SHA256DirectoryTag }) ||
		slices.ContainsFunc(protocol.ParseImportRecords(tags), func(record protocol.ImportRecord) bool {
			return gitformat.ObjectFormat(len(record.Commit)) == gitformat.SHA256
		}), nil
}

// HasSHA256Marker reports whether a change names protocol.SHA256MarkerPath. It needs no sequencer.
func HasSHA256Marker(ctx context.Context, store ContentReader) (bool, error) {
	position, err := store.ResolvePosition(ctx, protocol.LatestName)
	if err != nil || position == 0 {
		return false, err
	}
	for _, err := range store.ListHistory(ctx, reader.HistoryFilter{To: position, Path: protocol.SHA256MarkerPath, Limit: 1}) {
		return err == nil, err
	}
	return false, nil
}
