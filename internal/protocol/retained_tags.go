package protocol

import (
	"cmp"
	"slices"
)

// RetainedExportCount is the number of exported positions whose trees a collection keeps.
// Upstream may still squash any of them, and only its tree shows which of agents' later edits that undoes.
const RetainedExportCount = 32

// ListRetainingTags returns those of tags whose trees a collection keeps: users' tags, the newest import of each repository,
// and the newest exports.
// Imports are of one repository if they share a root record's commit, or if neither has a root record.
// A release that recorded no writer recorded no root either, so each of its mixed imports may be of another repository than those before.
func ListRetainingTags(tags []Tag) []Tag {
	retaining := slices.DeleteFunc(slices.Clone(tags), func(tag Tag) bool { return IsImportRecordName(tag.Name) })
	rootsByCommit, hasLaterImport := ParseRootRecords(tags), map[string]bool{}
	records := ParseImportRecords(tags)
	legacyCount := slices.IndexFunc(records, func(record ImportRecord) bool { return record.Writer != "" })
	for index, record := range slices.Backward(records) {
		if record.Commit == "" || record.State != ImportExact && record.State != ImportMixed {
			continue
		}
		roots := rootsByCommit[record.Commit]
		if len(roots) == 0 {
			roots = []string{""}
		}
		if !slices.ContainsFunc(roots, func(root string) bool { return hasLaterImport[root] }) {
			retaining = append(retaining, Tag{Name: record.FormatTagName(), Position: record.Position})
		}
		isUnidentified := (legacyCount < 0 || index < legacyCount) && record.State == ImportMixed && roots[0] == ""
		for _, root := range roots {
			hasLaterImport[root] = hasLaterImport[root] || !isUnidentified
		}
	}
	return append(retaining, listRetainedExports(tags)...)
}

// listRetainedExports returns one record for each of the newest exported positions, with that position.
func listRetainedExports(tags []Tag) (exports []Tag) {
	for _, record := range ParseExportRecords(tags) {
		exports = append(exports, Tag{Name: record.FormatTagName(), Position: record.Position})
	}
	slices.SortStableFunc(exports, func(left, right Tag) int { return cmp.Compare(left.Position, right.Position) })
	exports = slices.CompactFunc(exports, func(left, right Tag) bool { return left.Position == right.Position })
	return exports[max(len(exports)-RetainedExportCount, 0):]
}

// ListUnfinishedCommitImports returns the start records of the imports of commits that have not ended, oldest first.
func ListUnfinishedCommitImports(tags []Tag) (started []ImportRecord) {
	// Every voter must order records of one position and ordinal alike.
	tags = slices.SortedFunc(slices.Values(tags), func(left, right Tag) int { return cmp.Compare(left.Name, right.Name) })
	for _, record := range ParseImportRecords(tags) {
		if record.Commit != "" && record.State == ImportStarted {
			started = append(started, record)
		} else if record.Commit != "" {
			started = slices.DeleteFunc(started, record.Ends)
		}
	}
	return slices.DeleteFunc(started, func(record ImportRecord) bool {
		name := record.FormatRollbackTagName()
		return slices.ContainsFunc(tags, func(tag Tag) bool { return tag.Name == name })
	})
}
