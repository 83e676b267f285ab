package gitexport

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

const searchCacheDirectory = "cutlog/searched-history-v1"

// checkLegacyImports fails if the exported tree has files of a later commit than the newest recorded one, because the
// export would carry them as its own changes. Earlier releases did not record every start, and let writers delete a record.
func (r *exportRun) checkLegacyImports(ctx context.Context) error {
	from := max(r.lineage.Newest.Position+1, r.retention.Oldest)
	filter := client.HistoryFilter{From: from, To: min(r.options.Position, r.lineage.LegacyEnd)}
	if filter.From > filter.To {
		return nil
	}
	gitDirectory, err := r.GetCommonDirectory(ctx)
	if err != nil {
		return err
	}
	cachePath := filepath.Join(gitDirectory, searchCacheDirectory, fmt.Sprint(filter.From))
	searchedPosition, err := r.readSearchCache(ctx, cachePath)
	if filter.From = max(filter.From, searchedPosition+1); err != nil || filter.From > filter.To {
		return err
	}
	for published, err := range r.store.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		isWriter := func(attempt lineage.Attempt) bool { return attempt.IsWriterOf(published) }
		commit := lineage.ParseLegacyMessage(published.Message)
		if commit != "" && published.Status == client.StatusApplied && !slices.ContainsFunc(r.lineage.Attempts, isWriter) {
			return fmt.Errorf("position %d has changes from the import of commit %s, which is not recorded as complete there; "+
				"run that import again and export a later position, or %s", r.options.Position, commit, lineageRemedy)
		}
	}
	head, err := r.store.NewSnapshot(filter.To).GetHead(ctx)
	if err == nil {
		gitrepo.WriteCacheFile(cachePath, fmt.Sprintf("%d %s", head.Position, head.HistoryHash))
	}
	return err
}

// readSearchCache returns the position through which an export has searched this history, or 0.
func (r *exportRun) readSearchCache(ctx context.Context, cachePath string) (position uint64, _ error) {
	var historyHash string
	cached, _ := os.ReadFile(cachePath)
	fieldCount, _ := fmt.Sscan(string(cached), &position, &historyHash)
	if fieldCount != 2 || position > r.options.Position || !r.hasTree(position) {
		return 0, nil
	}
	head, err := r.store.NewSnapshot(position).GetHead(ctx)
	if err != nil || head.HistoryHash.String() != historyHash {
		return 0, err
	}
	return position, nil
}
