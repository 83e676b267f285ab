package gitbridge

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The messages of an import's changes start with one of these.
const (
	commitMessagePrefix    = "Import git commit "
	directoryMessagePrefix = "Import directory "
)

const lineageRemedy = "name the commit that the tree is based on with --parent, or use --root for a branch without a parent"

// lineage is the imports up to one position.
type lineage struct {
	// imports are the complete ones, oldest first, and newest is the last of them or zero.
	imports []protocol.ImportRecord
	newest  protocol.ImportRecord
	// unfinished is the import that began after newest, or zero.
	unfinished protocol.ImportRecord
}

func parseLineage(tags []client.Tag, position uint64) (parsed lineage) {
	for _, record := range protocol.ParseImportRecords(tags) {
		if record.State != protocol.ImportStarted && record.Position <= position {
			parsed = lineage{imports: append(parsed.imports, record), newest: record}
		} else if record.Position < position {
			parsed.unfinished = record
		}
	}
	return parsed
}

// findImport returns the newest import that matches, or the zero record.
func (l lineage) findImport(matches func(protocol.ImportRecord) bool) protocol.ImportRecord {
	for _, record := range slices.Backward(l.imports) {
		if matches(record) {
			return record
		}
	}
	return protocol.ImportRecord{}
}

func isExactImport(record protocol.ImportRecord) bool {
	return record.Commit != "" && record.State == protocol.ImportExact
}

// recordImport adds a record of the source commit. The name has an ordinal only where it needs
// one, and the first complete import of a commit always gets the name without it too.
func (r *importRun) recordImport(ctx context.Context, state protocol.ImportState, position uint64) error {
	tags, err := r.store.ListTags(ctx)
	if err != nil {
		return err
	}
	records := protocol.ParseImportRecords(tags)
	var last protocol.ImportRecord
	if len(records) > 0 {
		last = records[len(records)-1]
	}
	record := protocol.ImportRecord{Commit: r.result.Commit, Position: position, State: state}
	if last.Ordinal = 0; last == record {
		return nil
	}
	plainName := record.FormatTagName()
	isNameUsed := slices.ContainsFunc(tags, func(tag client.Tag) bool { return tag.Name == plainName })
	if isNameUsed || len(records) > 0 && last.Position >= position {
		record.Ordinal = len(records) + 1
		if err := r.sequencers.PutImportTag(ctx, record.FormatTagName(), position); err != nil || isNameUsed {
			return err
		}
	}
	return r.sequencers.PutImportTag(ctx, plainName, position)
}

// loadLineage returns the imports that the exported tree derives from. options.Parent replaces the recorded ones.
func (r *exportRun) loadLineage(ctx context.Context) (lineage, error) {
	if r.options.Parent == "" {
		return parseLineage(r.tags, r.options.Position), nil
	}
	commit, err := r.resolveCommit(ctx, r.options.Parent)
	if err == nil && commit == "" {
		err = fmt.Errorf("--parent %q names no commit in %s", r.options.Parent, r.options.Repository)
	}
	record := protocol.ImportRecord{Commit: commit, State: protocol.ImportMixed}
	return lineage{imports: []protocol.ImportRecord{record}, newest: record}, err
}

// checkLineage fails if the exported tree has files of a later commit than the newest
// recorded one, because the export would carry them as its own changes.
func (r *exportRun) checkLineage(ctx context.Context) error {
	const format = "position %d has changes from the import of commit %s, which is not recorded as complete there; " +
		"run that import again and export a later position, or " + lineageRemedy
	if r.options.Parent != "" {
		return nil
	}
	if r.lineage.unfinished.Commit != "" {
		return fmt.Errorf(format, r.options.Position, r.lineage.unfinished.Commit)
	}
	// Earlier releases recorded no start, and let writers delete a record. Without any record the whole
	// history is searched. Otherwise only the default agents' changes are, so that the cost stays small.
	agentNames := []string{""}
	if r.lineage.newest.Commit != "" {
		agentNames = append(listAgentNames(DefaultImportAgent, DefaultJobCount), DefaultImportAgent)
	}
	filter := client.HistoryFilter{From: r.lineage.newest.Position + 1, To: r.options.Position}
	if filter.From > filter.To {
		return nil
	}
	for _, filter.Agent = range agentNames {
		for published, err := range r.store.ListHistory(ctx, filter) {
			if err != nil {
				return err
			}
			commit, isImport := strings.CutPrefix(published.Message, commitMessagePrefix)
			if isImport && gitrules.IsObjectID(commit) && published.Status == client.StatusApplied {
				return fmt.Errorf(format, r.options.Position, commit)
			}
		}
	}
	return nil
}
