package gitbridge

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
)

// In a tree of two repositories, a commit of one lacks the files of the other without having deleted them.

// listForeignTips returns the newest commits in the source's history that descend from a root which imported lacks, but not from imported.
func (p *importPlan) listForeignTips(ctx context.Context, source commitSource, imported string) (tips []commitSource, _ error) {
	// Every shallow fetch adds a root. recordRootCommit records none for a shallow clone of a repository that the tree had already.
	if isShallow, err := source.isShallow(ctx); err != nil || isShallow && p.lineage.rootCommits[imported] == nil {
		return nil, err
	}
	output, err := source.runGit(ctx, "rev-list", "--parents", "--topo-order", "--reverse", source.commit, "--not", imported, "--")
	if err != nil {
		return nil, err
	}
	isDescendant, isForeign, isTip := map[string]bool{imported: true}, map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		commit, parents := fields[0], fields[1:]
		if slices.ContainsFunc(parents, func(parent string) bool { return isDescendant[parent] }) {
			isDescendant[commit] = true
		} else if len(parents) == 0 || slices.ContainsFunc(parents, func(parent string) bool { return isForeign[parent] }) {
			isForeign[commit], isTip[commit] = true, true
			for _, parent := range parents {
				delete(isTip, parent)
			}
		}
	}
	for commit := range isTip {
		tips = append(tips, commitSource{source.repository, commit})
	}
	return tips, nil
}

// excludeForeignDeletions drops the absent entries of stored whose path is another repository's, so the commit cannot hold their deletion.
func (c treeCopy) excludeForeignDeletions(ctx context.Context, stored []client.Entry) ([]client.Entry, error) {
	absent := slices.DeleteFunc(slices.Clone(stored), func(entry client.Entry) bool { return entry.Mode != 0 })
	if !c.isImport || len(absent) == 0 {
		return stored, nil
	}
	tips, err := c.getForeignTips()
	if err != nil {
		return nil, err
	}
	for _, tip := range tips {
		files, err := tip.findFiles(ctx, absent)
		if err != nil {
			return nil, err
		}
		stored = slices.DeleteFunc(slices.Clone(stored), func(entry client.Entry) bool { return files[entry.Path].mode != 0 })
	}
	return stored, nil
}
