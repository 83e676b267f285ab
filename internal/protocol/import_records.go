package protocol

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

// DefaultImportTag names the position at which the newest import was complete.
const DefaultImportTag = "import"

// SHA256DirectoryTag, at position 0, says that a directory was imported from the working tree of a SHA-256 repository.
const SHA256DirectoryTag = "import-directory-sha256"

// SHA256MarkerPath is asserted by the first import from a SHA-256 repository, so that the history shows it without the tags.
const SHA256MarkerPath = ".cutlog-import-sha256"

// ImportState says what the store holds of a commit. Its values are part of tag names.
type ImportState string

// The states of an ImportRecord.
const (
	// ImportExact means that the tree at the position is the commit's, or that a directory's import is complete.
	ImportExact ImportState = ""
	// ImportMixed means that the tree also has other files or edits.
	ImportMixed ImportState = "-mixed"
	// ImportStarted means that later positions hold a part of the source, until a record completes it.
	ImportStarted ImportState = "-started"
	// ImportSuperseded means that a directory's import replaced all that the unfinished imports of commits had saved.
	ImportSuperseded ImportState = "-superseded"
)

// The values of ImportRecord.Winner.
const (
	StoreWins  = "store"
	SourceWins = "source"
)

var importTagPattern = lazyregexp.New(`^(?:git-([0-9a-f]{40}|[0-9a-f]{64})|import-directory-([0-9a-f]{16}))` +
	`(?:(-mixed|-superseded)|(-started)(?:-([0-9a-f]{16})(?:-(replace|store|source))?)?)?(?:\.([1-9]\d{0,8}))?$`)

// rollbackTagSuffix follows the name of a start record in that of its rollback record.
const rollbackTagSuffix = "-rolled-back"

var rootTagPattern = lazyregexp.New(`^git-([0-9a-f]{40}|[0-9a-f]{64})-root-([0-9a-f]{40}|[0-9a-f]{64})$`)

// reuseTagPattern matches a record that only earlier releases wrote.
var reuseTagPattern = lazyregexp.New(`^git-(?:[0-9a-f]{40}|[0-9a-f]{64})-reused-([1-9]\d{0,18})$`)

// ImportRecord ties a position to the import of a git commit or a directory. It is stored as a tag that nobody can move or delete.
type ImportRecord struct {
	// Either Commit or Directory, which identifies a path on a host, is set.
	Commit, Directory string
	Position          uint64
	State             ImportState
	// Writer identifies the agent and the message of a started import's changes. It is empty in format version 1.
	Writer string
	// IsReplace means that a started import deletes the files that its source lacks. Earlier releases did not record it.
	IsReplace bool
	// Winner, if set, is the side that resolves the conflicts of a started merge: StoreWins or SourceWins.
	Winner string
	// Ordinal, if not 0, makes the name unique and orders the records of one position.
	Ordinal int
}

// FormatTagName returns git-COMMIT or import-directory-DIRECTORY, followed by [-STATE][-WRITER][-OPTION][.ORDINAL].
func (r ImportRecord) FormatTagName() string {
	name := "git-" + r.Commit + string(r.State)
	if r.Directory != "" {
		name = "import-directory-" + r.Directory + string(r.State)
	}
	if r.Writer != "" {
		name += "-" + r.Writer
	}
	if r.IsReplace {
		name += "-replace"
	} else if r.Winner != "" {
		name += "-" + r.Winner
	}
	if r.Ordinal > 0 {
		name += "." + strconv.Itoa(r.Ordinal)
	}
	return name
}

// FormatRollbackTagName returns the name of the record which says that the started import r has ended and left no changes.
func (r ImportRecord) FormatRollbackTagName() string { return r.FormatTagName() + rollbackTagSuffix }

// Ends reports whether the complete record r ends the earlier start record started.
// The import of another commit that began at the position of r may be running, and has saved nothing there.
func (r ImportRecord) Ends(started ImportRecord) bool {
	return started.Position < r.Position || started.Commit == r.Commit || started.Writer == ""
}

// IsImportRecordName reports whether a tag name is reserved for an ImportRecord or another record of the lineage.
func IsImportRecordName(name string) bool {
	return importTagPattern().MatchString(strings.TrimSuffix(name, rollbackTagSuffix)) || rootTagPattern().MatchString(name) ||
		reuseTagPattern().MatchString(name) || pathListTagPattern().MatchString(name) || exportTagPattern().MatchString(name) ||
		settlementTagPattern().MatchString(name) || name == SHA256DirectoryTag
}

// FormatRootTagName returns the name of the root record which says that commit descends from rootCommit.
func FormatRootTagName(commit, rootCommit string) string {
	return "git-" + commit + "-root-" + rootCommit
}

// ParseRootRecords maps each commit that has a root record among tags to its root commits.
func ParseRootRecords(tags []Tag) map[string][]string {
	rootCommits := map[string][]string{}
	for _, tag := range tags {
		if match := rootTagPattern().FindStringSubmatch(tag.Name); match != nil {
			rootCommits[match[1]] = append(rootCommits[match[1]], match[2])
		}
	}
	return rootCommits
}

// ParseImportRecords returns the records among tags, oldest first.
func ParseImportRecords(tags []Tag) (records []ImportRecord) {
	for _, tag := range tags {
		if match := importTagPattern().FindStringSubmatch(tag.Name); match != nil {
			ordinal, _ := strconv.Atoi(match[7]) // 0 if the name has none
			winner, isReplace := strings.CutPrefix(match[6], "replace")
			records = append(records, ImportRecord{
				match[1], match[2], tag.Position, ImportState(match[3] + match[4]), match[5], isReplace, winner, ordinal,
			})
		}
	}
	slices.SortStableFunc(records, func(left, right ImportRecord) int {
		return cmp.Or(cmp.Compare(left.Position, right.Position), cmp.Compare(left.Ordinal, right.Ordinal))
	})
	return records
}
