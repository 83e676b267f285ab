package protocol

import (
	"fmt"
	"strconv"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

var exportTagPattern = lazyregexp.New(`^git-([0-9a-f]{40}|[0-9a-f]{64})-exported-([1-9]\d{0,18})(-[0-9a-z-]+)?$`)

// ExportRecord says that Commit was made from the tree at Position. Its tag is at position 0; ListRetainingTags says which trees stay.
type ExportRecord struct {
	Commit   string
	Position uint64
	// HasPrefix means that Commit has only the changes below one directory.
	HasPrefix bool
}

// FormatTagName returns git-COMMIT-exported-POSITION[-prefix].
func (r ExportRecord) FormatTagName() string {
	name := fmt.Sprintf("git-%s-exported-%d", r.Commit, r.Position)
	if r.HasPrefix {
		name += "-prefix"
	}
	return name
}

// ParseExportRecords returns the export records among tags.
func ParseExportRecords(tags []Tag) (records []ExportRecord) {
	for _, tag := range tags {
		if match := exportTagPattern().FindStringSubmatch(tag.Name); match != nil {
			position, _ := strconv.ParseUint(match[2], 10, 64) // 19 digits fit
			records = append(records, ExportRecord{match[1], position, match[3] != ""})
		}
	}
	return records
}

var settlementTagPattern = lazyregexp.New(`^git-([0-9a-f]{40}|[0-9a-f]{64})-settled-(0|[1-9]\d{0,18})$`)

// FormatSettlementTagName returns the name of the record which says that the import of commit has settled the exports through position.
func FormatSettlementTagName(commit string, position uint64) string {
	return fmt.Sprintf("git-%s-settled-%d", commit, position)
}

// ParseSettlementRecords maps each commit that has a settlement record among tags to its greatest position.
func ParseSettlementRecords(tags []Tag) map[string]uint64 {
	positions := map[string]uint64{}
	for _, tag := range tags {
		if match := settlementTagPattern().FindStringSubmatch(tag.Name); match != nil {
			position, _ := strconv.ParseUint(match[2], 10, 64) // 19 digits fit
			positions[match[1]] = max(positions[match[1]], position)
		}
	}
	return positions
}

// ParseRecordedPosition returns the position in the name of an export record or a settlement record, or 0 for any other name.
func ParseRecordedPosition(name string) (position uint64) {
	for _, match := range [][]string{exportTagPattern().FindStringSubmatch(name), settlementTagPattern().FindStringSubmatch(name)} {
		if match != nil {
			position, _ = strconv.ParseUint(match[2], 10, 64) // 19 digits fit
		}
	}
	return position
}
