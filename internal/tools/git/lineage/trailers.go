package lineage

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

const (
	// Identity is the author and the committer of exported commits. An amend or a
	// rebase replaces the committer, so the result counts as foreign.
	Identity        = "cutlog <cutlog@localhost>"
	trailersPattern = `(?:Cutlog-Prefix: (".*")\n *)?(?:Cutlog-Parent-Position: (\d{1,19})\n *)?` +
		`Cutlog-Position: (\d{1,19})\n *Cutlog-History-Hash: (\w+)`
	// SkippedImportTrailer names the start record of an import whose changes the commit leaves out.
	SkippedImportTrailer = "Cutlog-Skipped-Import: "
)

var (
	exportedCommitPattern = lazyregexp.New(`^tree \w+\n(?:parent (\w+)\n)?(?:parent \w+\n)?author .*\ncommitter ` + Identity +
		` .*\n\n(?s:.*?)\n` + trailersPattern + `\n$`)
	// copiedTrailersPattern also matches in the message of a rebased or squashed export.
	copiedTrailersPattern = lazyregexp.New(trailersPattern)
	skippedImportPattern  = lazyregexp.New(`(?m)^` + SkippedImportTrailer + `(.*)`)
	trailerNamePattern    = lazyregexp.New(`(?m)^\s*Cutlog-`)
)

// Trailers end the message of an exported commit.
type Trailers struct {
	// Prefix is the directory to which the export is limited, or "".
	Prefix string
	// ParentPosition is that of the parent in the commit of a single change, and otherwise 0.
	ParentPosition uint64
	Position       uint64
	HistoryHash    string
}

// Format returns the lines that trailersPattern matches.
func (t Trailers) Format() (lines string) {
	if t.Prefix != "" {
		lines = fmt.Sprintf("Cutlog-Prefix: %q\n", t.Prefix)
	}
	if t.ParentPosition != 0 {
		lines += fmt.Sprintf("Cutlog-Parent-Position: %d\n", t.ParentPosition)
	}
	return lines + fmt.Sprintf("Cutlog-Position: %d\nCutlog-History-Hash: %s\n", t.Position, t.HistoryHash)
}

// newTrailers takes the groups of trailersPattern, which bounds the digits. An absent group yields the zero value.
func newTrailers(groups [][]byte) Trailers {
	prefix, _ := strconv.Unquote(string(groups[0]))
	parentPosition, _ := strconv.ParseUint(string(groups[1]), 10, 64)
	position, _ := strconv.ParseUint(string(groups[2]), 10, 64)
	return Trailers{prefix, parentPosition, position, string(groups[3])}
}

// QuoteTrailers returns message with "> " before each name of a trailer that starts a line, so that none is parsed.
func QuoteTrailers(message string) string {
	return trailerNamePattern().ReplaceAllStringFunc(message, func(match string) string {
		return strings.TrimSuffix(match, "Cutlog-") + "> Cutlog-"
	})
}

// ExportedCommit is what the commit of an export says about it.
type ExportedCommit struct {
	Trailers
	FirstParent string
	// SkippedImports are the values of SkippedImportTrailer.
	SkippedImports []string
}

// ParseExportedCommit returns nil for any other commit.
func ParseExportedCommit(content []byte) *ExportedCommit {
	match := exportedCommitPattern().FindSubmatch(content)
	if match == nil {
		return nil
	}
	exported := &ExportedCommit{Trailers: newTrailers(match[2:]), FirstParent: string(match[1])}
	for _, skipped := range skippedImportPattern().FindAllSubmatch(content, -1) {
		exported.SkippedImports = append(exported.SkippedImports, string(skipped[1]))
	}
	return exported
}
