package protocol

import (
	"fmt"
	"strconv"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

// PathsAbsent is the PathListRecord.Kind of stored files that the commit lacks. Only earlier releases wrote it.
const PathsAbsent = "absent"

var pathListTagPattern = lazyregexp.New(
	`^git-([0-9a-f]{40}|[0-9a-f]{64})-(` + PathsAbsent + `|100[0-7]{3})-([1-9]\d{0,18})-([1-9]\d{0,18})$`)

// PathListRecord states a fact about paths of Commit. A tag cannot hold them, so they are the assertions
// of the change at FirstPosition, and of the same agent's changes through LastPosition.
type PathListRecord struct {
	Commit string
	// Kind is PathsAbsent, or the octal nonstandard mode that the paths have in Commit.
	Kind                        string
	FirstPosition, LastPosition uint64
}

// FormatTagName returns git-COMMIT-KIND-FIRST-LAST.
func (r PathListRecord) FormatTagName() string {
	return fmt.Sprintf("git-%s-%s-%d-%d", r.Commit, r.Kind, r.FirstPosition, r.LastPosition)
}

// ParsePathListRecords maps each commit to its path list records among tags.
func ParsePathListRecords(tags []Tag) map[string][]PathListRecord {
	records := map[string][]PathListRecord{}
	for _, tag := range tags {
		if match := pathListTagPattern().FindStringSubmatch(tag.Name); match != nil {
			firstPosition, _ := strconv.ParseUint(match[3], 10, 64) // 19 digits fit
			lastPosition, _ := strconv.ParseUint(match[4], 10, 64)
			records[match[1]] = append(records[match[1]], PathListRecord{match[1], match[2], firstPosition, lastPosition})
		}
	}
	return records
}
