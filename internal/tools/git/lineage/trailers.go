package lineage

import (
	"strconv"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

const (
	// Identity is the author and the committer of exported commits. An amend or a
	// rebase replaces the committer, so the result counts as foreign.
	Identity        = "cutlog <cutlog@localhost>"
	TrailersFormat  = "Cutlog-Position: %d\nCutlog-History-Hash: %s\n"
	trailersPattern = `Cutlog-Position: (\d{1,19})\n *Cutlog-History-Hash: (\w+)`
	// SkippedImportTrailer names the start record of an import whose changes the commit leaves out.
	SkippedImportTrailer = "Cutlog-Skipped-Import: "
)

var (
	exportedCommitPattern = lazyregexp.New(`^tree \w+\n(?:parent (\w+)\n)?(?:parent \w+\n)?author .*\ncommitter ` + Identity +
		` .*\n\n(?s:.*)\n` + trailersPattern + `\n$`)
	// copiedTrailersPattern also matches in the message of a rebased or squashed export.
	copiedTrailersPattern = lazyregexp.New(trailersPattern)
	skippedImportPattern  = lazyregexp.New(`(?m)^` + SkippedImportTrailer + `(.*)`)
)

// ExportedCommit is what the commit of an export says about it.
type ExportedCommit struct {
	FirstParent string
	Position    uint64
	HistoryHash string
	// SkippedImports are the values of SkippedImportTrailer.
	SkippedImports []string
}

func newExportedCommit(firstParent, positionDigits, historyHash []byte) *ExportedCommit {
	position, _ := strconv.ParseUint(string(positionDigits), 10, 64) // trailersPattern bounds the digits
	return &ExportedCommit{string(firstParent), position, string(historyHash), nil}
}

// ParseExportedCommit returns nil for any other commit.
func ParseExportedCommit(content []byte) *ExportedCommit {
	match := exportedCommitPattern().FindSubmatch(content)
	if match == nil {
		return nil
	}
	exported := newExportedCommit(match[1], match[2], match[3])
	for _, skipped := range skippedImportPattern().FindAllSubmatch(content, -1) {
		exported.SkippedImports = append(exported.SkippedImports, string(skipped[1]))
	}
	return exported
}
