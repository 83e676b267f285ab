package gitbridge

import (
	"regexp"
	"strconv"
)

const (
	// identity is the author and the committer of exported commits. An amend or a
	// rebase replaces the committer, so the result counts as foreign.
	identity        = "cutlog <cutlog@localhost>"
	trailersFormat  = "Cutlog-Position: %d\nCutlog-History-Hash: %s\n"
	trailersPattern = `Cutlog-Position: (\d{1,19})\n *Cutlog-History-Hash: (\w+)`
	// skippedImportTrailer names the start record of an import whose changes the commit leaves out.
	skippedImportTrailer = "Cutlog-Skipped-Import: "
)

var (
	exportedCommitPattern = regexp.MustCompile(`^tree \w+\n(?:parent (\w+)\n)?(?:parent \w+\n)?author .*\ncommitter ` + identity +
		` .*\n\n(?s:.*)\n` + trailersPattern + `\n$`)
	// copiedTrailersPattern also matches in the message of a rebased or squashed export.
	copiedTrailersPattern = regexp.MustCompile(trailersPattern)
	skippedImportPattern  = regexp.MustCompile(`(?m)^` + skippedImportTrailer + `(.*)`)
)

type exportedCommit struct {
	firstParent string
	position    uint64
	historyHash string
	// skippedImports are the values of skippedImportTrailer.
	skippedImports []string
}

func newExportedCommit(firstParent, positionDigits, historyHash []byte) *exportedCommit {
	position, _ := strconv.ParseUint(string(positionDigits), 10, 64) // trailersPattern bounds the digits
	return &exportedCommit{string(firstParent), position, string(historyHash), nil}
}

// parseExportedCommit returns nil for any other commit.
func parseExportedCommit(content []byte) *exportedCommit {
	match := exportedCommitPattern.FindSubmatch(content)
	if match == nil {
		return nil
	}
	exported := newExportedCommit(match[1], match[2], match[3])
	for _, skipped := range skippedImportPattern.FindAllSubmatch(content, -1) {
		exported.skippedImports = append(exported.skippedImports, string(skipped[1]))
	}
	return exported
}
