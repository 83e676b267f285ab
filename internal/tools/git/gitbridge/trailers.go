package gitbridge

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// identity is the author and the committer of exported commits. An amend or a
	// rebase replaces the committer, so the result counts as foreign.
	identity        = "cutlog <cutlog@localhost>"
	trailersFormat  = "Cutlog-Position: %d\nCutlog-History-Hash: %s\n"
	trailersPattern = `Cutlog-Position: (\d{1,19})\n *Cutlog-History-Hash: (\w+)`
)

var (
	exportedCommitPattern = regexp.MustCompile(`^tree \w+\n(?:parent (\w+)\n)?(?:parent \w+\n)?author .*\ncommitter ` + identity +
		` .*\n\n(?s:.*)\n` + trailersPattern + `\n$`)
	// copiedTrailersPattern also matches in the message of a rebased or squashed export.
	copiedTrailersPattern = regexp.MustCompile(trailersPattern)
)

type exportedCommit struct {
	firstParent string
	position    uint64
	historyHash string
}

func newExportedCommit(firstParent, positionDigits, historyHash []byte) *exportedCommit {
	position, _ := strconv.ParseUint(string(positionDigits), 10, 64) // trailersPattern bounds the digits
	return &exportedCommit{string(firstParent), position, string(historyHash)}
}

// parseExportedCommit returns nil for any other commit.
func parseExportedCommit(content []byte) *exportedCommit {
	match := exportedCommitPattern.FindSubmatch(content)
	if match == nil {
		return nil
	}
	return newExportedCommit(match[1], match[2], match[3])
}

// findExportedPosition returns the highest position of this history that was exported to one of revisions, or 0.
func (r *importRun) findExportedPosition(ctx context.Context, source *repository, revisions ...string) (uint64, error) {
	commits, err := source.runGit(ctx, slices.Concat([]string{"rev-list", "--grep=Cutlog-Position: "}, revisions, []string{"--"})...)
	if err != nil {
		return 0, err
	}
	reader, err := source.openObjectReader(ctx)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	var exports []*exportedCommit
	err = reader.readObjects(strings.Fields(commits), func(_ int, content []byte) {
		for _, match := range copiedTrailersPattern.FindAllSubmatch(content, -1) {
			if exported := newExportedCommit(nil, match[1], match[2]); exported.position <= r.existing.Position() {
				exports = append(exports, exported)
			}
		}
	})
	if err != nil {
		return 0, err
	}
	slices.SortFunc(exports, func(left, right *exportedCommit) int { return cmp.Compare(right.position, left.position) })
	for _, exported := range exports {
		head, err := r.store.NewSnapshot(exported.position).GetHead(ctx)
		if err != nil || head.HistoryHash.String() == exported.historyHash {
			return exported.position, err
		}
	}
	return 0, nil
}
