package protocol

import "slices"

// ListRetainingTags returns those of tags whose trees a collection keeps: users' tags, and the newest import of each repository.
// Imports are of one repository if they share a root record's commit, or if neither has a root record.
func ListRetainingTags(tags []Tag) []Tag {
	retaining := slices.DeleteFunc(slices.Clone(tags), func(tag Tag) bool { return IsImportRecordName(tag.Name) })
	rootsByCommit, hasLaterImport := ParseRootRecords(tags), map[string]bool{}
	for _, record := range slices.Backward(ParseImportRecords(tags)) {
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
		for _, root := range roots {
			hasLaterImport[root] = true
		}
	}
	return retaining
}
