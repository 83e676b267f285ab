package lineage

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The messages of an import's changes start with one of these.
const (
	CommitMessagePrefix    = "Import git commit "
	DirectoryMessagePrefix = "Import directory "
	// MergeMessagePrefix replaces CommitMessagePrefix in a change with a file that differs from the commit's, because it has agents' edits.
	MergeMessagePrefix = "Merge git commit "
)

// rollbackMessagePrefix precedes an import's message in the change with which an earlier release undid it.
const rollbackMessagePrefix = "Roll back: "

// UnboundedPosition is after every position.
const UnboundedPosition = math.MaxUint64

var jobSuffixPattern = regexp.MustCompile(`-\d+$`)

// Attempt is a start record, and the position of the record that completes it, or UnboundedPosition.
type Attempt struct {
	protocol.ImportRecord
	EndPosition uint64
	// PartialEnd is EndPosition, or an earlier position from which none of its changes remains.
	PartialEnd uint64
	// IsRolledBack means that the run has left no changes, and saves no more.
	IsRolledBack bool
}

// IsUnfinished reports whether no record completes the attempt.
func (a Attempt) IsUnfinished() bool { return a.EndPosition == UnboundedPosition }

// ContainsChange reports whether position is between the records of the attempt.
func (a Attempt) ContainsChange(position uint64) bool {
	return a.Position < position && position <= a.EndPosition
}

// IsWriterOf reports whether the attempt saved published.
func (a Attempt) IsWriterOf(published *client.PublishedChange) bool {
	if !a.ContainsChange(published.Position) {
		return false
	}
	if a.Writer == "" {
		return ParseLegacyMessage(published.Message) == a.Commit
	}
	message := strings.TrimPrefix(published.Message, rollbackMessagePrefix)
	if commit, isMerge := strings.CutPrefix(message, MergeMessagePrefix); isMerge {
		message = CommitMessagePrefix + commit
	}
	return a.Writer == ComputeID(published.Agent, message) || a.Writer == ComputeID(TrimJobSuffix(published.Agent), message)
}

// TrimJobSuffix returns the name that was passed to the import whose job is agent.
func TrimJobSuffix(agent string) string { return jobSuffixPattern.ReplaceAllString(agent, "") }

// ComputeID returns the form of parts that an import record holds.
func ComputeID(parts ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return hex.EncodeToString(digest[:8])
}

// ParseLegacyMessage returns the commit that message names, or "". Only Lineage.LegacyEnd bounds where that is evidence.
func ParseLegacyMessage(message string) string {
	if commit, hasPrefix := strings.CutPrefix(message, CommitMessagePrefix); hasPrefix && gitrules.IsObjectID(commit) {
		return commit
	}
	return ""
}

// Lineage is the imports up to one position.
type Lineage struct {
	// Imports are the complete ones of commits, oldest first, and Newest is the last of them or zero.
	Imports []protocol.ImportRecord
	Newest  protocol.ImportRecord
	// Attempts are the runs that began to save, oldest first.
	Attempts []Attempt
	// LegacyEnd is the last position that an import may have saved without recording its writer.
	LegacyEnd uint64
	// RootCommits is the result of protocol.ParseRootRecords.
	RootCommits map[string][]string
	// PathLists is the result of protocol.ParsePathListRecords.
	PathLists map[string][]protocol.PathListRecord
	// Settlements is the result of protocol.ParseSettlementRecords.
	Settlements map[string]uint64
}

// Parse returns the imports that tags record up to position.
func Parse(tags []client.Tag, position uint64) Lineage {
	parsed := Lineage{LegacyEnd: UnboundedPosition, RootCommits: protocol.ParseRootRecords(tags)}
	parsed.PathLists, parsed.Settlements = protocol.ParsePathListRecords(tags), protocol.ParseSettlementRecords(tags)
	tagNames := map[string]bool{}
	for _, tag := range tags {
		tagNames[tag.Name] = true
	}
	// All commits share the key "": an import begins only if nothing remains of another, or replaces that.
	openAttempts := map[string][]int{}
	for _, record := range protocol.ParseImportRecords(tags) {
		if record.Writer != "" {
			parsed.LegacyEnd = min(parsed.LegacyEnd, record.Position)
		}
		if record.State == protocol.ImportStarted && record.Position < position {
			openAttempts[record.Directory] = append(openAttempts[record.Directory], len(parsed.Attempts))
			isRolledBack := tagNames[record.FormatRollbackTagName()]
			parsed.Attempts = append(parsed.Attempts, Attempt{record, UnboundedPosition, UnboundedPosition, isRolledBack})
		} else if record.State != protocol.ImportStarted && record.Position <= position {
			openAttempts[record.Directory] = slices.DeleteFunc(openAttempts[record.Directory], func(index int) bool {
				attempt := &parsed.Attempts[index]
				if record.Ends(attempt.ImportRecord) || attempt.IsRolledBack {
					attempt.EndPosition, attempt.PartialEnd = record.Position, record.Position
				}
				return !attempt.IsUnfinished()
			})
			if IsCommitImport(record) {
				parsed.Imports, parsed.Newest = append(parsed.Imports, record), record
			}
		}
	}
	return parsed
}

// IsImported reports whether the import of a commit saved published.
func (l Lineage) IsImported(published *client.PublishedChange) bool {
	return published.Position <= l.LegacyEnd && ParseLegacyMessage(published.Message) != "" ||
		strings.Contains(published.Message, " git commit ") &&
			slices.ContainsFunc(l.Attempts, func(attempt Attempt) bool { return attempt.Commit != "" && attempt.IsWriterOf(published) })
}

// FindImport returns the newest import that matches, or the zero record.
func (l Lineage) FindImport(matches func(protocol.ImportRecord) bool) protocol.ImportRecord {
	for _, record := range slices.Backward(l.Imports) {
		if matches(record) {
			return record
		}
	}
	return protocol.ImportRecord{}
}

// FindImportAt returns the newest import at or before position, or the zero record.
func (l Lineage) FindImportAt(position uint64) protocol.ImportRecord {
	return l.FindImport(func(record protocol.ImportRecord) bool { return record.Position <= position })
}

// ListUnfinished returns the attempts that no record completes, oldest first.
func (l Lineage) ListUnfinished() []Attempt {
	return slices.DeleteFunc(slices.Clone(l.Attempts), func(attempt Attempt) bool { return !attempt.IsUnfinished() })
}

// IsPartial reports whether the tree at position may hold a part of an import.
func (l Lineage) IsPartial(position uint64) bool {
	return slices.ContainsFunc(l.Attempts, func(attempt Attempt) bool {
		return attempt.Position < position && position < attempt.PartialEnd
	})
}

// IsCommitImport reports whether record is the complete import of a commit.
func IsCommitImport(record protocol.ImportRecord) bool {
	return IsExactImport(record) || record.Commit != "" && record.State == protocol.ImportMixed
}

// IsExactImport reports whether the tree at the position of record is that of its commit.
func IsExactImport(record protocol.ImportRecord) bool {
	return record.Commit != "" && record.State == protocol.ImportExact
}

// FindUnfinishedCommit returns the commit of an unfinished import, or "".
func (l Lineage) FindUnfinishedCommit() string {
	for _, attempt := range l.ListUnfinished() {
		if attempt.Commit != "" {
			return attempt.Commit
		}
	}
	return ""
}

// FindReplacePosition returns the position at which the newest import began that may have removed agents' work, and whether there is one.
// A start record of version 1 does not say whether its import had --replace.
func (l Lineage) FindReplacePosition() (position uint64, exists bool) {
	for _, attempt := range slices.Backward(l.Attempts) {
		if (attempt.IsReplace || attempt.Writer == "") && !attempt.IsRolledBack {
			return attempt.Position, true
		}
	}
	return 0, false
}

// IsReplacement reports whether record completed an import with --replace.
func (l Lineage) IsReplacement(record protocol.ImportRecord) bool {
	return slices.ContainsFunc(l.Attempts, func(attempt Attempt) bool {
		return attempt.IsReplace && attempt.Commit != "" && !attempt.IsRolledBack && attempt.EndPosition == record.Position
	})
}

// ListImportsSinceReplace returns the imports from the newest one of a commit that had --replace, and kept no other repository.
func (l Lineage) ListImportsSinceReplace() []protocol.ImportRecord {
	for _, attempt := range slices.Backward(l.Attempts) {
		if attempt.IsReplace && attempt.Commit != "" && !attempt.IsRolledBack && !attempt.IsUnfinished() {
			index := slices.IndexFunc(l.Imports, func(record protocol.ImportRecord) bool { return record.Position >= attempt.EndPosition })
			if index < 0 {
				return nil
			} else if IsExactImport(l.Imports[index]) || l.RootCommits[l.Imports[index].Commit] == nil {
				return l.Imports[index:]
			}
		}
	}
	return l.Imports
}

// FindSettledPosition returns the greatest position that an import of one repository has settled. isRecorded is false if only
// earlier releases have imported it. commits are those of its imports that a clone has; root records identify the others.
func (l Lineage) FindSettledPosition(commits []string) (position uint64, isRecorded bool) {
	for _, record := range l.Imports {
		hasSameRoots := func(commit string) bool { return slices.Equal(l.RootCommits[commit], l.RootCommits[record.Commit]) }
		if settled, exists := l.Settlements[record.Commit]; exists && slices.ContainsFunc(commits, hasSameRoots) {
			position, isRecorded = max(position, settled), true
		}
	}
	return position, isRecorded
}
