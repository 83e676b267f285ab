package protocol

import (
	"slices"
	"strings"
)

// ReservedRecordCount is the number of tags beyond MaxTagCount with which an import that has begun can record its completion.
const ReservedRecordCount = 1024

// GetTagLimit returns the number of tags from which a tag with this name cannot be created.
func GetTagLimit(name string) int {
	if IsImportRecordName(name) && !exportTagPattern().MatchString(name) &&
		(!strings.Contains(name, string(ImportStarted)) || strings.HasSuffix(name, rollbackTagSuffix)) {
		return MaxTagCount + ReservedRecordCount
	}
	return MaxTagCount
}

// ListObsoleteRecords returns the names of the records of each commit that has only positions below oldest, and that no command needs.
// tags must be sorted by name. These commits stay: those whose trees a collection keeps, unsettled exports, each repository's first
// import and newest settlement, and the newest imports that left no earlier file.
func ListObsoleteRecords(tags []Tag, oldest uint64) (names []string) {
	getCommit := func(name string) string {
		commit, _, _ := strings.Cut(strings.TrimPrefix(strings.ReplaceAll(name, ".", "-"), "git-"), "-")
		return commit
	}
	isNeeded, roots, settlements := map[string]bool{}, ParseRootRecords(tags), ParseSettlementRecords(tags)
	commitsByRole := map[string]string{}
	var settledPosition uint64
	for _, record := range ParseImportRecords(tags) {
		repository := strings.Join(roots[record.Commit], " ")
		position, hasSettlement := settlements[record.Commit]
		for role, isHolder := range map[string]bool{
			"first " + repository:   commitsByRole["first "+repository] == "",
			"settled " + repository: hasSettlement,
			"first writer":          record.Writer != "" && commitsByRole["first writer"] == "",
			"exact":                 record.State == ImportExact,
			"replace":               record.IsReplace,
		} {
			if isHolder && record.Commit != "" {
				commitsByRole[role] = record.Commit
			}
		}
		settledPosition = max(settledPosition, position)
	}
	for _, commit := range commitsByRole {
		isNeeded[commit] = true
	}
	for _, record := range ParseExportRecords(tags) {
		isNeeded[record.Commit] = isNeeded[record.Commit] || record.Position >= min(oldest, settledPosition+1)
	}
	for _, tag := range ListRetainingTags(tags) {
		isNeeded[getCommit(tag.Name)] = true
	}
	records := slices.DeleteFunc(slices.Clone(tags), func(tag Tag) bool {
		return !strings.HasPrefix(tag.Name, "git-") || !IsImportRecordName(tag.Name)
	})
	for _, tag := range records {
		isNeeded[getCommit(tag.Name)] = isNeeded[getCommit(tag.Name)] || tag.Position >= oldest
	}
	for _, tag := range records {
		if !isNeeded[getCommit(tag.Name)] {
			names = append(names, tag.Name)
		}
	}
	return names
}
