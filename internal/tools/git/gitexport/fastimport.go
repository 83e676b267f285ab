package gitexport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// scratchRef exists only inside fast-import: the stream resets it before it ends.
const scratchRef = "refs/cutlog/export"

const maxHostedFileBytes = 100_000_000

// writeCommits creates the planned commits on top of parent, without moving any ref.
func (r *exportRun) writeCommits(ctx context.Context, parent checkpoint, plan []plannedCommit) ([]checkpoint, error) {
	if len(plan) == 0 {
		return nil, nil
	}
	// fast-import exits at a submodule whose id is that of a blob or tree in the same
	// stream. It keeps that object, so the next attempt sees its type and omits the submodule.
	for previousMessage := ""; ; {
		written, err := r.runFastImport(ctx, parent, plan)
		message, _, _ := strings.Cut(fmt.Sprint(err), "\n")
		if !strings.Contains(message, "a commit (actually a") || message == previousMessage {
			return written, err
		}
		previousMessage = message
	}
}

func (r *exportRun) runFastImport(ctx context.Context, parent checkpoint, plan []plannedCommit) (written []checkpoint, err error) {
	importer, err := r.StartGit(ctx, "fast-import", "--quiet", "--done")
	if err != nil {
		return nil, err
	}
	defer importer.Close()
	stream := bufio.NewWriterSize(importer.Stdin, gitrepo.PipeBufferBytes)
	r.commitCount = 0
	for _, planned := range plan {
		previousCount := r.commitCount
		if planned.firstChange != 0 {
			err = r.writeChangeCommits(ctx, stream, parent, planned)
		} else {
			err = r.writeCommit(ctx, stream, parent, planned)
		}
		if err != nil {
			return nil, err
		} else if r.commitCount == previousCount {
			continue
		}
		fmt.Fprint(stream, "\nget-mark :1\n")
		_ = stream.Flush() // if git has died, the read fails too
		commit, err := importer.Stdout.ReadString('\n')
		if err != nil {
			_, exitErr := importer.WaitForExit()
			return nil, cmp.Or(exitErr, err)
		}
		written = append(written, checkpoint{strings.TrimSpace(commit), planned.head})
		parent = checkpoint{head: planned.head} // a commit without "from" continues scratchRef
	}
	fmt.Fprintf(stream, "reset %s\n\ndone\n", scratchRef)
	flushErr := stream.Flush()
	_, err = importer.WaitForExit()
	return written, cmp.Or(err, flushErr)
}

// writeCommit depends only on the history, so that an export is deterministic.
func (r *exportRun) writeCommit(ctx context.Context, stream *bufio.Writer, parent checkpoint, planned plannedCommit) error {
	var commitTime time.Time
	if planned.head.Position > 0 {
		last, err := r.store.GetChange(ctx, max(planned.head.Position, r.retention.Oldest)) // a tagged tree outlasts its change
		if err != nil {
			return err
		}
		commitTime = last.GetTime()
	}
	message := planned.subject + "\n\n"
	if planned.head.Position == r.options.Position && len(r.tree.Restored) > 0 {
		for _, attempt := range r.lineage.ListUnfinished() {
			message += lineage.SkippedImportTrailer + attempt.FormatTagName() + "\n"
		}
	}
	r.startCommit(stream, lineage.Identity, commitTime, message+r.newTrailers(planned.head).Format(), parent.commit)
	source := r.store.NewSnapshot(parent.head.Position)
	discardsParent := source.Position() == 0 && parent.commit != ""
	if discardsParent {
		source = r.store.NewSnapshot(r.trusted.head.Position)
	}
	followsSkip := r.tipSkipsImport && parent.commit != ""
	// fast-import crashes at a deleteall that follows the replacement of the root, so the stream has only one of them.
	if source.Position() == 0 || followsSkip || r.lineage.IsPartial(source.Position()) || r.lineage.IsPartial(planned.head.Position) {
		source, discardsParent = r.store.NewSnapshot(0), parent.commit != ""
		r.writeDeleteAll(stream)
	} else if discardsParent {
		treeID, err := r.DescribeObject(ctx, r.trusted.commit+"^{tree}", "%(objectname)")
		if err != nil {
			return err
		}
		fmt.Fprintf(stream, "M 040000 %s \"\"\n", treeID)
	}
	differences := r.listExportedDifferences(ctx, source, planned.head.Position)
	var extraEntries []client.Entry
	if source.Position() > 0 {
		if err := writeDeletions(stream, differences); err != nil {
			return err
		}
		extraEntries = planned.modeChanges
	}
	omitted, err := r.writeFiles(ctx, stream, differences, extraEntries, planned.head.Position)
	if err != nil || !discardsParent {
		return err
	}
	// An omitted file stays as the parent has it.
	for _, entry := range omitted {
		fmt.Fprintf(stream, "D %s\n", gitformat.QuotePath(entry.Path))
	}
	parentFiles, err := gitrepo.Tree{Repository: r.Repository, ID: parent.commit}.FindFiles(ctx, lineage.ListPaths(omitted))
	for _, file := range parentFiles {
		fmt.Fprintf(stream, "M %s %s %s\n", gitformat.FormatMode(file.Mode), file.ObjectID, gitformat.QuotePath(file.Path))
	}
	return err
}

// startCommit continues scratchRef if parentCommit is empty.
func (r *exportRun) startCommit(stream *bufio.Writer, author string, commitTime time.Time, message, parentCommit string) {
	unixSeconds := min(max(commitTime.Unix(), 0), math.MaxUint32) // git refuses a time from a writer's wrong clock
	fmt.Fprintf(stream, "commit %s\nmark :1\nauthor %s %d +0000\ncommitter %s %[3]d +0000\ndata %[5]d\n%s\n",
		scratchRef, author, unixSeconds, lineage.Identity, len(message), message)
	if parentCommit != "" {
		fmt.Fprintf(stream, "from %s\n", parentCommit)
	}
	r.commitCount++
}

// listExportedDifferences is ListDifferences without the changes of unfinished imports. If there are any, source is the empty tree.
func (r *exportRun) listExportedDifferences(
	ctx context.Context, source client.Snapshot, position uint64,
) iter.Seq2[client.Difference, error] {
	differences := r.listDifferences(ctx, source.Position(), position)
	if position < r.options.Position || len(r.tree.Restored) == 0 {
		return differences
	}
	return func(yield func(client.Difference, error) bool) {
		for difference, err := range differences {
			if _, isRestored := r.tree.Restored[difference.Path]; !isRestored && !yield(difference, err) || err != nil {
				return
			}
		}
		for path, entry := range r.tree.Restored {
			if entry.Version != 0 && !yield(client.Difference{Path: path, New: &entry}, nil) {
				return
			}
		}
	}
}

// writeDeletions runs before writeFiles: deleting the file a after adding a/b would silently drop a/b.
func writeDeletions(stream *bufio.Writer, differences iter.Seq2[client.Difference, error]) error {
	for difference, err := range differences {
		if err != nil {
			return err
		}
		if difference.New == nil {
			fmt.Fprintf(stream, "D %s\n", gitformat.QuotePath(difference.Path))
		}
	}
	return nil
}

func (r *exportRun) writeFiles(
	ctx context.Context, stream *bufio.Writer, differences iter.Seq2[client.Difference, error], extraEntries []client.Entry, position uint64,
) (omitted []client.Entry, _ error) {
	imported, err := r.loadImportedModes(ctx, position)
	if err != nil {
		return nil, err
	}
	var overrides []modeOverride
	var listErr error
	entries := func(yield func(client.Entry) bool) {
		for difference, err := range differences {
			if listErr = err; err != nil || difference.New != nil && !yield(*difference.New) {
				return
			}
		}
		slices.Values(extraEntries)(yield)
	}
	omitEntry := func(entry client.Entry, _ error) { omitted = append(omitted, entry) } // listOmissions warns
	for file, err := range r.store.ReadDecodableEntries(ctx, entries, omitEntry) {
		if err != nil {
			return nil, err
		}
		if reason, err := r.findOmissionReason(ctx, file); err != nil {
			return nil, err
		} else if reason != "" {
			omitEntry(file.Entry, nil)
			continue
		}
		if err := r.writeFile(stream, file); err != nil {
			break // writeCommits reports git's own error
		}
		if mode := imported.findMode(file.Entry); mode != "" {
			blobID := gitformat.ObjectFormat(len(r.emptyTree)).ComputeObjectID("blob", file.Content)
			overrides = append(overrides, modeOverride{file.Path, mode, blobID})
		}
	}
	return omitted, cmp.Or(listErr, r.writeModeOverrides(ctx, stream, overrides))
}

func (r *exportRun) writeFile(stream *bufio.Writer, file client.File) error {
	mode, path := gitformat.FormatMode(file.Mode), gitformat.QuotePath(file.Path)
	if file.Mode == client.ModeSubmodule {
		_, err := fmt.Fprintf(stream, "M %s %s %s\n", mode, file.Content, path)
		return err
	}
	if len(file.Content) > maxHostedFileBytes {
		r.addWarning("%s has %d bytes, and git hosts commonly refuse a push with a file of more than 100 MB", path, len(file.Content))
	}
	fmt.Fprintf(stream, "M %s inline %s\ndata %d\n", mode, path, len(file.Content))
	_, _ = stream.Write(file.Content) // the next write returns the error too
	return stream.WriteByte('\n')
}
