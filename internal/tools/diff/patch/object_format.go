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

// findObjectFormat returns the format of the newest imported commit, or SHA-1 if none is known. Git refuses a patch with the wrong one.
func findObjectFormat(ctx context.Context, store ContentReader) gitformat.ObjectFormat {
	ctx, cancel := context.WithTimeout(ctx, tagsTimeout)
	defer cancel()
	tags, _ := store.ListTags(ctx)
	for _, record := range slices.Backward(protocol.ParseImportRecords(tags)) {
		if record.Commit != "" {
			return gitformat.ObjectFormat(len(record.Commit))
		}
	}
	return gitformat.SHA1
}
