package patch

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// tagsTimeout keeps patches readable while the sequencers, which hold the tags, are down.
const tagsTimeout = 3 * time.Second

// needsSHA256IDs reports whether the store has an import from a SHA-256 repository, or cannot say so in time.
func needsSHA256IDs(ctx context.Context, store ContentReader) bool {
	timeout := tagsTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tags, err := store.ListTags(ctx)
	if err != nil || slices.ContainsFunc(tags, func(tag protocol.Tag) bool { return tag.Name == protocol.SHA256DirectoryTag }) {
		return true
	}
	return slices.ContainsFunc(protocol.ParseImportRecords(tags), func(record protocol.ImportRecord) bool {
		return gitformat.ObjectFormat(len(record.Commit)) == gitformat.SHA256
	})
}
