package gitbridge

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// A full clone lacks the commits of another repository, and also those that a force push removed. Their root commits tell them apart.

func (r *repository) isShallow(ctx context.Context) (bool, error) {
	output, err := r.runGit(ctx, "rev-parse", "--is-shallow-repository")
	return output == "true", err
}

// recordRootCommit adds a record for each root if findOwnImport may have to skip this import.
func (r *importRun) recordRootCommit(ctx context.Context) error {
	source, isCommit := r.source.(commitSource)
	if !isCommit || r.result.IsExact || r.options.Replace || r.plan == nil || len(r.lineage.imports) == 0 {
		return nil
	}
	// A force push may remove a shallow clone's oldest commit, so that one identifies only a repository that is new to the tree.
	if isShallow, err := source.isShallow(ctx); err != nil || isShallow && r.plan.sharesPath.Load() {
		return err
	}
	rootCommits, err := source.runGit(ctx, "rev-list", "--max-parents=0", source.commit, "--")
	if err != nil {
		return err
	}
	for rootCommit := range strings.FieldsSeq(rootCommits) {
		if err := r.sequencers.PutImportTag(ctx, protocol.FormatRootTagName(source.commit, rootCommit), 0); err != nil {
			return err
		}
	}
	return nil
}

// findOwnImport returns the newest imported commit that shares history with a full clone's source, if all later ones
// are of other repositories, or "". The clone may have fetched those too.
func (p *importPlan) findOwnImport(ctx context.Context, source commitSource) (string, error) {
	for _, record := range slices.Backward(p.lineage.imports) {
		rootCommits := p.lineage.rootCommits[record.Commit]
		if mergeBase, err := source.findMergeBase(ctx, source.commit, record.Commit); err != nil || mergeBase != "" {
			return record.Commit, err
		}
		if rootCommits == nil || isExactImport(record) {
			return "", nil
		}
		for _, rootCommit := range rootCommits {
			if sharedRoot, err := source.findMergeBase(ctx, source.commit, rootCommit); err != nil || sharedRoot != "" {
				return "", err
			}
		}
	}
	return "", nil
}

// listMergedImports returns ownImport, an ancestor of the source, and the newest import of each repository that was merged since.
func (p *importPlan) listMergedImports(ctx context.Context, source commitSource, ownImport string) ([]string, error) {
	imports := []string{ownImport}
	newCommits, err := source.listNewCommits(ctx, imports)
	for _, record := range slices.Backward(p.lineage.imports) {
		if newCommits[record.Commit] {
			imports = append(imports, record.Commit)
			newCommits, err = source.listNewCommits(ctx, imports)
		}
		if isExactImport(record) { // no file of an earlier import remained
			break
		}
	}
	return imports, err
}

// listNewCommits returns the history of the source without that of baseCommits.
func (s commitSource) listNewCommits(ctx context.Context, baseCommits []string) (map[string]bool, error) {
	output, err := s.runGit(ctx, slices.Concat([]string{"rev-list", s.commit, "--not"}, baseCommits, []string{"--"})...)
	commits := map[string]bool{}
	for commit := range strings.FieldsSeq(output) {
		commits[commit] = true
	}
	return commits, err
}
