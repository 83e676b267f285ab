package gitexport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// pageEdits is the number of edits from which a page of changes is written.
const pageEdits = 8192

var endsWithTrailersPattern = lazyregexp.New(`\n(?:\n[\w-]+:[ \t].*(?:\n[ \t].*)*)+$`)

// listChangeRangeBounds returns the positions at which Options.PerChange starts or stops to commit single changes.
// Collected changes and those during an import get one commit for their whole range.
func (r *exportRun) listChangeRangeBounds(branch *branchState) []uint64 {
	first := branch.position
	if !r.hasTree(first) || r.retention.CheckChange(first+1) != nil {
		first = r.retention.Oldest
		r.addWarning("--per-change made one commit of the changes through position %d, because they were collected", first)
	} else if branch.needsCommit && branch.parent.commit != "" && branch.tip == "" {
		r.addWarning("--per-change starts after the import at position %d; one commit has the agents' earlier changes", first)
	}
	bounds := []uint64{first}
	for _, attempt := range r.lineage.Attempts {
		bounds = append(bounds, attempt.Position, attempt.PartialEnd)
	}
	return slices.DeleteFunc(bounds, func(position uint64) bool { return position < first || position > r.options.Position })
}

// isChangeRange reports whether the changes between two adjacent bounds get a commit each.
func (r *exportRun) isChangeRange(after, through uint64) bool {
	return !slices.ContainsFunc(r.lineage.Attempts, func(attempt lineage.Attempt) bool {
		return attempt.Position < through && after < attempt.PartialEnd
	})
}

// exportedChange is an applied change with the results of its exported operations.
type exportedChange struct {
	*client.PublishedChange
	deletedPaths []string
	puts         []client.Entry
}

// changeWriter writes one commit for each change of a range.
type changeWriter struct {
	*exportRun
	stream *bufio.Writer
	parent checkpoint
}

func (r *exportRun) writeChangeCommits(ctx context.Context, stream *bufio.Writer, parent checkpoint, planned plannedCommit) error {
	writer := &changeWriter{r, stream, parent}
	filter := client.HistoryFilter{From: planned.firstChange, To: planned.head.Position, Prefix: r.options.Prefix}
	var page []exportedChange
	var editCount int
	for published, err := range r.store.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		exported := r.selectEdits(published)
		if count := len(exported.deletedPaths) + len(exported.puts); count > 0 {
			page, editCount = append(page, exported), editCount+count
		}
		if editCount >= pageEdits {
			if err := writer.writePage(ctx, page); err != nil {
				return err
			}
			page, editCount = page[:0], 0
		}
	}
	return writer.writePage(ctx, page)
}

func (r *exportRun) selectEdits(published *client.PublishedChange) exportedChange {
	exported := exportedChange{PublishedChange: published}
	for _, operation := range pathedit.ListEdits(published) {
		switch {
		case r.isExcluded(operation.Path):
		case operation.Kind == client.KindPut:
			exported.puts = append(exported.puts, pathedit.GetResult(published, operation))
		default:
			exported.deletedPaths = append(exported.deletedPaths, operation.Path)
		}
	}
	return exported
}

// resolveModes gives each put that keeps its file's mode that mode, and returns all puts of page.
func (w *changeWriter) resolveModes(ctx context.Context, page []exportedChange) (puts []client.Entry, _ error) {
	var paths []string
	for _, exported := range page {
		paths = append(paths, lineage.ListPaths(exported.puts)...)
	}
	slices.Sort(paths)
	entries, err := lineage.StatPaths(ctx, w.store.NewSnapshot(page[0].Position-1), slices.Compact(paths))
	modes := map[string]client.Mode{}
	for _, entry := range entries {
		modes[entry.Path] = entry.Mode
	}
	for _, exported := range page {
		for _, path := range exported.deletedPaths {
			delete(modes, path)
		}
		for _, put := range exported.puts {
			put.Mode = cmp.Or(put.Mode, modes[put.Path], client.ModeFile)
			puts, modes[put.Path] = append(puts, put), put.Mode
		}
	}
	return puts, err
}

func (w *changeWriter) writePage(ctx context.Context, page []exportedChange) error {
	if len(page) == 0 {
		return nil
	}
	puts, err := w.resolveModes(ctx, page)
	if err != nil {
		return err
	}
	startCommitsThrough := func(position uint64) {
		for ; len(page) > 0 && page[0].Position <= position; page = page[1:] {
			w.startChangeCommit(page[0])
		}
	}
	skipEntry := func(entry client.Entry, err error) { w.warnAboutOmission(entry, apierror.From(err).Message) }
	for file, err := range w.store.ReadDecodableEntries(ctx, slices.Values(puts), skipEntry) {
		if err != nil {
			return err
		}
		startCommitsThrough(file.Version)
		if reason, err := w.findOmissionReason(ctx, file); err != nil {
			return err
		} else if reason != "" {
			w.warnAboutOmission(file.Entry, reason)
		} else if w.writeFile(w.stream, file) != nil {
			break // writeCommits reports git's own error
		}
	}
	startCommitsThrough(lineage.UnboundedPosition)
	return nil
}

// startChangeCommit writes the deletions first: deleting the file a after adding a/b would drop a/b.
func (w *changeWriter) startChangeCommit(exported exportedChange) {
	head := client.Head{Position: exported.Position, HistoryHash: exported.HistoryHash}
	trailers := w.newTrailers(head)
	trailers.ParentPosition = w.parent.head.Position
	// git fsck refuses a NUL in a message.
	message := strings.TrimSpace(strings.ToValidUTF8(strings.ReplaceAll(exported.Message, "\x00", "\uFFFD"), "\uFFFD"))
	message = cmp.Or(lineage.QuoteTrailers(message), fmt.Sprintf("Change %d of %s", exported.Sequence, exported.Agent))
	author := fmt.Sprintf("%s <%[1]s@localhost>", exported.Agent)
	if !endsWithTrailersPattern().MatchString(message) { // git parses only the last paragraph
		message += "\n"
	}
	w.startCommit(w.stream, author, exported.GetTime(), message+"\n"+trailers.Format(), w.parent.commit)
	for _, path := range exported.deletedPaths {
		fmt.Fprintf(w.stream, "D %s\n", gitformat.QuotePath(path))
	}
	w.parent = checkpoint{head: head}
}
