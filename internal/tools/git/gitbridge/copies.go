package gitbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
)

const exportRecordDirectory = "cutlog/exports-v1"

// treeCopy is a commit that may hold files of a position: an export, a commit that quotes an export's trailers, or a mixed import.
// Only its tree says which files it holds, because an export omits some, and a cherry-pick takes only one commit's.
type treeCopy struct {
	commitSource
	position uint64
	isImport bool
	// isRewritten is set for a squashed, rebased or cherry-picked export.
	isRewritten bool
	// getForeignTips, set for an import, caches the result of listForeignTips.
	getForeignTips func() ([]commitSource, error)
}

// selectPreservedPaths returns the paths of those of stored, the entries at c.position, whose state the commit holds.
// merged has the other files that a rewritten export changed: git merged the exported edit with upstream's there.
func (c treeCopy) selectPreservedPaths(
	ctx context.Context, reader contentReader, stored []client.Entry,
) (paths []string, merged []sourceFile, _ error) {
	stored, err := c.excludeForeignDeletions(ctx, stored)
	if err != nil {
		return nil, nil, err
	}
	files, err := c.findFiles(ctx, stored)
	if err != nil {
		return nil, nil, err
	}
	committed, err := hashFiles(reader, slices.Collect(maps.Values(files)))
	if err != nil {
		return nil, nil, err
	}
	isDifferent := map[string]bool{}
	for _, entry := range stored {
		if isSameFile(entry, committed[entry.Path]) {
			paths = append(paths, entry.Path)
		} else if entry.Mode != 0 && committed[entry.Path].Mode != 0 {
			isDifferent[entry.Path] = true
		}
	}
	if !c.isRewritten || len(isDifferent) == 0 {
		return paths, nil, nil
	}
	for file, err := range c.listCommittedFiles(ctx, []string{"--max-count=1", c.commit}) {
		if err != nil {
			return nil, nil, err
		}
		if isDifferent[file.path] {
			merged = append(merged, file)
		}
	}
	return paths, merged, nil
}

// quotedExport is a copy whose trailers may be another cluster's.
type quotedExport struct {
	treeCopy
	historyHash string
}

func (r *repository) parseQuotedExports(commit string, text []byte, isRewritten bool) (quoted []quotedExport) {
	for _, match := range copiedTrailersPattern.FindAllSubmatch(text, -1) {
		exported := newExportedCommit(nil, match[1], match[2])
		copied := treeCopy{commitSource: commitSource{r, commit}, position: exported.position, isRewritten: isRewritten}
		quoted = append(quoted, quotedExport{copied, exported.historyHash})
	}
	return quoted
}

// verifyExports returns those of quoted whose trailers name a position of the store's history.
func (p *importPlan) verifyExports(ctx context.Context, quoted []quotedExport) (verified []treeCopy, _ error) {
	for _, export := range quoted {
		if export.position == 0 || export.position > p.existing.Position() {
			continue
		}
		if head, err := p.store.NewSnapshot(export.position).GetHead(ctx); err != nil {
			return nil, err
		} else if head.HistoryHash.String() == export.historyHash {
			verified = append(verified, export.treeCopy)
		}
	}
	return verified, nil
}

func sortNewestFirst(copies []treeCopy) {
	slices.SortStableFunc(copies, func(left, right treeCopy) int { return cmp.Compare(right.position, left.position) })
}

// listTreeCopies returns the copies of positions after exactPosition, newest first.
// Without Replace the store keeps the work that is not merged yet, so only the source's own history counts.
func (p *importPlan) listTreeCopies(ctx context.Context, source commitSource) (_ []treeCopy, err error) {
	var quoted []quotedExport
	addExports := func(commit string, text []byte, isRewritten bool) {
		quoted = append(quoted, source.parseQuotedExports(commit, text, isRewritten)...)
	}
	revision := source.commit
	if p.options.Replace {
		revision, err = "--all", source.visitExportRecords(ctx, p.exactPosition, addExports)
	}
	if err := cmp.Or(err, source.visitExports(ctx, revision, addExports)); err != nil {
		return nil, err
	}
	quoted = slices.DeleteFunc(quoted, func(export quotedExport) bool { return export.position <= p.exactPosition })
	verified, err := p.verifyExports(ctx, quoted)
	if err != nil {
		return nil, err
	}
	for _, record := range p.lineage.imports {
		if record.Position <= p.exactPosition {
			continue
		}
		if commit, err := source.resolveCommit(ctx, record.Commit); err != nil {
			return nil, err
		} else if commit != "" {
			imported := commitSource{source.repository, commit}
			getForeignTips := sync.OnceValues(func() ([]commitSource, error) { return p.listForeignTips(ctx, source, commit) })
			verified = append(verified, treeCopy{commitSource: imported, position: record.Position, isImport: true, getForeignTips: getForeignTips})
		}
	}
	sortNewestFirst(verified)
	return verified, nil
}

type exportVisitor func(commit string, text []byte, isRewritten bool)

// visitExports visits the commits with trailers in the history of the source or of revision.
func (s commitSource) visitExports(ctx context.Context, revision string, visit exportVisitor) error {
	output, err := s.runGit(ctx, "rev-list", "--encoding=UTF-8", "--grep=Cutlog-Position: ", s.commit, revision, "--")
	if err != nil {
		return err
	}
	reader, err := s.openObjectReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	commits := strings.Fields(output)
	return reader.readObjects(commits, func(index int, content []byte) { visit(commits[index], content, parseExportedCommit(content) == nil) })
}

// recordExport stores the trailers of an export that needed no commit, because commit has its tree.
func (r *repository) recordExport(ctx context.Context, commit string, head client.Head) error {
	gitDirectory, err := r.getCommonDirectory(ctx)
	if err != nil {
		return err
	}
	directory := filepath.Join(gitDirectory, exportRecordDirectory)
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	trailers := fmt.Appendf(nil, trailersFormat, head.Position, head.HistoryHash)
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d-%s", head.Position, commit)), trailers, 0o666)
}

// visitExportRecords visits the records of positions after minPosition whose commit some ref still contains.
func (r *repository) visitExportRecords(ctx context.Context, minPosition uint64, visit exportVisitor) error {
	gitDirectory, err := r.getCommonDirectory(ctx)
	if err != nil {
		return err
	}
	directory := filepath.Join(gitDirectory, exportRecordDirectory)
	records, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, record := range records {
		var position uint64
		var commit string
		if _, err := fmt.Sscanf(record.Name(), "%d-%s", &position, &commit); err != nil || position <= minPosition {
			continue
		}
		if isReachable, err := r.isReachable(ctx, commit); err != nil {
			return err
		} else if isReachable {
			trailers, err := os.ReadFile(filepath.Join(directory, record.Name()))
			if err != nil {
				return err
			}
			visit(commit, trailers, false)
		}
	}
	return err
}

func (r *repository) isReachable(ctx context.Context, commit string) (bool, error) {
	if resolved, err := r.resolveCommit(ctx, commit); err != nil || resolved == "" || !gitrules.IsObjectID(commit) {
		return false, err
	}
	unreachable, err := r.runGit(ctx, "rev-list", "--max-count=1", commit, "--not", "--all", "--")
	return unreachable == "", err
}
