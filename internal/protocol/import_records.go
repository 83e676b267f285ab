package protocol

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
)

// DefaultImportTag names the position at which the newest import was complete.
const DefaultImportTag = "import"

// ImportState says what the store holds of a commit. Its values are part of tag names.
type ImportState string

// The states of an ImportRecord.
const (
	// ImportExact means that the tree at the position is the commit's.
	ImportExact ImportState = ""
	// ImportMixed means that the tree also has other files or edits.
	ImportMixed ImportState = "-mixed"
	// ImportStarted means that later positions hold a part of the commit, until the next record.
	ImportStarted ImportState = "-started"
)

var importTagPattern = regexp.MustCompile(`^git-([0-9a-f]{40}|[0-9a-f]{64})(-mixed|-started)?(?:\.([1-9]\d{0,8}))?$`)

// ImportRecord ties a position to a git commit. It is stored as a tag that nobody can move or delete.
type ImportRecord struct {
	Commit   string
	Position uint64
	State    ImportState
	// Ordinal, if not 0, makes the name unique and orders the records of one position.
	Ordinal int
}

// FormatTagName returns git-COMMIT[-STATE][.ORDINAL].
func (r ImportRecord) FormatTagName() string {
	name := "git-" + r.Commit + string(r.State)
	if r.Ordinal > 0 {
		name += "." + strconv.Itoa(r.Ordinal)
	}
	return name
}

// IsImportRecordName reports whether a tag name is reserved for an ImportRecord.
func IsImportRecordName(name string) bool { return importTagPattern.MatchString(name) }

// ParseImportRecords returns the records among tags, oldest first.
func ParseImportRecords(tags []Tag) (records []ImportRecord) {
	for _, tag := range tags {
		if match := importTagPattern.FindStringSubmatch(tag.Name); match != nil {
			ordinal, _ := strconv.Atoi(match[3]) // 0 if the name has none
			records = append(records, ImportRecord{match[1], tag.Position, ImportState(match[2]), ordinal})
		}
	}
	slices.SortStableFunc(records, func(left, right ImportRecord) int {
		return cmp.Or(cmp.Compare(left.Position, right.Position), cmp.Compare(left.Ordinal, right.Ordinal))
	})
	return records
}
