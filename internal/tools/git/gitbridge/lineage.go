package gitbridge

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// The messages of an import's changes start with one of these.
const (
	commitMessagePrefix    = "Import git commit "
	directoryMessagePrefix = "Import directory "
)

// unboundedPosition is after every position.
const unboundedPosition = math.MaxUint64

var jobSuffixPattern = regexp.MustCompile(`-\d+$`)

// importAttempt is a start record, and the position of the record that completes it, or unboundedPosition.
type importAttempt struct {
	protocol.ImportRecord
	endPosition uint64
	// partialEnd is endPosition, or an earlier position from which none of its changes remains.
	partialEnd uint64
	// isRolledBack means that the run has undone its changes, and saves no more.
	isRolledBack bool
}

func (a importAttempt) isUnfinished() bool { return a.endPosition == unboundedPosition }

func (a importAttempt) containsChange(position uint64) bool {
	return a.Position < position && position <= a.endPosition
}

// isWriterOf reports whether the attempt saved published.
func (a importAttempt) isWriterOf(published *client.PublishedChange) bool {
	if !a.containsChange(published.Position) {
		return false
	}
	if a.Writer == "" {
		return parseLegacyMessage(published.Message) == a.Commit
	}
	message := strings.TrimPrefix(published.Message, rollbackMessagePrefix)
	return a.Writer == computeID(published.Agent, message) ||
		a.Writer == computeID(jobSuffixPattern.ReplaceAllString(published.Agent, ""), message)
}

// computeID returns the form of parts that an import record holds.
func computeID(parts ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return hex.EncodeToString(digest[:8])
}

// parseLegacyMessage returns the commit that message names, or "". Only lineage.legacyEnd bounds where that is evidence.
func parseLegacyMessage(message string) string {
	if commit, hasPrefix := strings.CutPrefix(message, commitMessagePrefix); hasPrefix && gitrules.IsObjectID(commit) {
		return commit
	}
	return ""
}

// lineage is the imports up to one position.
type lineage struct {
	// imports are the complete ones of commits, oldest first, and newest is the last of them or zero.
	imports []protocol.ImportRecord
	newest  protocol.ImportRecord
	// attempts are the runs that began to save, oldest first.
	attempts []importAttempt
	// legacyEnd is the last position that an import may have saved without recording its writer.
	legacyEnd uint64
	// rootCommits is the result of protocol.ParseRootRecords.
	rootCommits map[string][]string
	// reusedPosition is the result of protocol.ParseReuseRecords.
	reusedPosition uint64
	// pathLists is the result of protocol.ParsePathListRecords.
	pathLists map[string][]protocol.PathListRecord
}

func parseLineage(tags []client.Tag, position uint64) lineage {
	parsed := lineage{legacyEnd: unboundedPosition, rootCommits: protocol.ParseRootRecords(tags)}
	parsed.reusedPosition, parsed.pathLists = protocol.ParseReuseRecords(tags), protocol.ParsePathListRecords(tags)
	tagNames := map[string]bool{}
	for _, tag := range tags {
		tagNames[tag.Name] = true
	}
	// All commits share the key "": the import of one deletes or refuses what remains of another.
	openAttempts := map[string][]int{}
	for _, record := range protocol.ParseImportRecords(tags) {
		if record.Writer != "" {
			parsed.legacyEnd = min(parsed.legacyEnd, record.Position)
		}
		if record.State == protocol.ImportStarted && record.Position < position {
			openAttempts[record.Directory] = append(openAttempts[record.Directory], len(parsed.attempts))
			isRolledBack := tagNames[record.FormatRollbackTagName()]
			parsed.attempts = append(parsed.attempts, importAttempt{record, unboundedPosition, unboundedPosition, isRolledBack})
		} else if record.State != protocol.ImportStarted && record.Position <= position {
			for _, index := range openAttempts[record.Directory] {
				parsed.attempts[index].endPosition, parsed.attempts[index].partialEnd = record.Position, record.Position
			}
			delete(openAttempts, record.Directory)
			if isCommitImport(record) {
				parsed.imports, parsed.newest = append(parsed.imports, record), record
			}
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

// findImportAt returns the newest import at or before position, or the zero record.
func (l lineage) findImportAt(position uint64) protocol.ImportRecord {
	return l.findImport(func(record protocol.ImportRecord) bool { return record.Position <= position })
}

// listUnfinished returns the attempts that no record completes, oldest first.
func (l lineage) listUnfinished() []importAttempt {
	return slices.DeleteFunc(slices.Clone(l.attempts), func(attempt importAttempt) bool { return !attempt.isUnfinished() })
}

// listActive returns the unfinished attempts that may be running or may have left changes, oldest first.
func (l lineage) listActive() []importAttempt {
	return slices.DeleteFunc(l.listUnfinished(), func(attempt importAttempt) bool { return attempt.isRolledBack })
}

// isPartial reports whether the tree at position may hold a part of an import.
func (l lineage) isPartial(position uint64) bool {
	return slices.ContainsFunc(l.attempts, func(attempt importAttempt) bool {
		return attempt.Position < position && position < attempt.partialEnd
	})
}

// isCommitImport reports whether record is the complete import of a commit.
func isCommitImport(record protocol.ImportRecord) bool {
	return isExactImport(record) || record.Commit != "" && record.State == protocol.ImportMixed
}

func isExactImport(record protocol.ImportRecord) bool {
	return record.Commit != "" && record.State == protocol.ImportExact
}

// addRecord gives the name an ordinal only where it needs one. The first complete import of a commit gets the name without it too.
func (r *importRun) addRecord(ctx context.Context, record protocol.ImportRecord) error {
	tags, err := r.store.ListTags(ctx)
	if err != nil {
		return err
	}
	records, plainName := protocol.ParseImportRecords(tags), record.FormatTagName()
	isNameUsed := slices.ContainsFunc(tags, func(tag client.Tag) bool { return tag.Name == plainName })
	if isNameUsed || len(records) > 0 && records[len(records)-1].Position >= record.Position {
		record.Ordinal = len(records) + 1
		err := r.sequencers.PutImportTag(ctx, record.FormatTagName(), record.Position)
		if err != nil || isNameUsed || !isCommitImport(record) {
			return err
		}
	}
	return r.sequencers.PutImportTag(ctx, plainName, record.Position)
}

// replacesWholeTree is false for a sparse source, because the files that it keeps may be those of an interrupted import.
func (r *importRun) replacesWholeTree() bool {
	return r.options.Replace && len(r.sparsePaths) == 0 && len(r.sparseCheckouts.prefixes) == 0
}

// recordCompletion completes this import, and the interrupted imports of supersededDirectories.
func (r *importRun) recordCompletion(ctx context.Context, supersededDirectories []string) error {
	if err := r.recordObjectFormat(ctx); err != nil {
		return err
	}
	if r.directoryID != "" && r.result.Position > r.existing.Position() {
		supersededDirectories = append(supersededDirectories, r.directoryID)
	}
	slices.Sort(supersededDirectories)
	for _, directory := range slices.Compact(supersededDirectories) {
		if err := r.addRecord(ctx, protocol.ImportRecord{Directory: directory, Position: r.result.Position}); err != nil {
			return err
		}
	}
	if commit := r.lineage.findUnfinishedCommit(); commit != "" && r.directoryID != "" && r.replacesWholeTree() {
		return r.addRecord(ctx, protocol.ImportRecord{Commit: commit, Position: r.result.Position, State: protocol.ImportSuperseded})
	}
	if err := r.recordRootCommit(ctx); err != nil {
		return err
	}
	if err := r.recordReusedPosition(ctx); err != nil {
		return err
	}
	if err := r.recordAbsentPaths(ctx); err != nil {
		return err
	}
	if err := r.recordNonstandardModes(ctx); err != nil {
		return err
	}
	record := protocol.ImportRecord{Commit: r.result.Commit, Position: r.result.Position, State: protocol.ImportMixed}
	if r.result.IsExact {
		record.State = protocol.ImportExact
	}
	newest := r.lineage.newest
	if newest.Ordinal = 0; record.Commit == "" || record == newest && r.lineage.findUnfinishedCommit() == "" {
		return nil
	}
	if r.lineage.legacyEnd == unboundedPosition {
		// Even an import that saved nothing ends the positions whose messages are evidence.
		if err := r.recordStart(); err != nil {
			return err
		}
	}
	return r.addRecord(ctx, record)
}

// recordObjectFormat lets binary patches apply in a SHA-256 repository.
func (r *importRun) recordObjectFormat(ctx context.Context) error {
	if r.directoryID != "" && isInSHA256WorkingTree(ctx, r.options.Source) {
		if err := r.sequencers.PutImportTag(ctx, protocol.SHA256DirectoryTag, 0); err != nil {
			return err
		}
	} else if gitformat.ObjectFormat(len(r.result.Commit)) != gitformat.SHA256 {
		return nil
	}
	hasMarker, err := patch.HasSHA256Marker(ctx, r.store)
	if err == nil && !hasMarker {
		_, err = r.saveAssertions(ctx, "Record an import from a SHA-256 repository", []sourceFile{{path: protocol.SHA256MarkerPath}})
	}
	return err
}

// findUnfinishedCommit returns the commit of an unfinished import, or "".
func (l lineage) findUnfinishedCommit() string {
	for _, attempt := range l.listUnfinished() {
		if attempt.Commit != "" {
			return attempt.Commit
		}
	}
	return ""
}
