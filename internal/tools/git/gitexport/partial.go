package gitexport

import (
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

const lineageRemedy = "name the commit that the tree is based on with --parent, or use --root for a branch without a parent"

// loadTree counts the imports whose start records are SkippedImports as unfinished,
// even if they were completed at position after an export of it.
func (r *exportRun) loadTree(ctx context.Context, position uint64, skippedImports []string) (*lineage.ExportedTree, error) {
	var imports lineage.Lineage
	if r.lineage.IsPartial(position) || len(skippedImports) > 0 {
		imports = lineage.Parse(r.tags, position)
	}
	for index, attempt := range imports.Attempts {
		if slices.Contains(skippedImports, attempt.FormatTagName()) {
			imports.Attempts[index].EndPosition = lineage.UnboundedPosition
		}
	}
	tree, err := lineage.LoadExportedTree(ctx, r.store, imports, position)
	if err != nil {
		return nil, err
	}
	return tree, r.limitTree(ctx, tree)
}

// checkUnfinishedImport refuses a position that holds a part of an import, unless options.SkipUnfinishedImport is set.
func (r *exportRun) checkUnfinishedImport() error {
	attempt, source := r.tree.Unfinished, "a directory"
	if attempt == nil || r.tree.IsExpired && r.options.Parent != "" {
		// An import of which nothing remains makes no later position partial.
		for index, attempt := range r.lineage.Attempts {
			if attempt.IsUnfinished() {
				r.lineage.Attempts[index].PartialEnd = r.tree.PartialEnd
			}
		}
		return nil
	}
	if attempt.Commit != "" {
		source = "commit " + attempt.Commit
	}
	if r.tree.IsExpired {
		return fmt.Errorf("position %d may have changes from the import of %s, which is not recorded as complete there, and whose history "+
			"was collected; run that import again and export a later position, or name the commit that the tree is based on with --parent",
			r.options.Position, source)
	}
	if !r.options.SkipUnfinishedImport {
		return fmt.Errorf("position %d has changes from the import of %s, which is not recorded as complete there; "+
			"run that import again and export a later position, or, to leave those changes out, repeat the export with%s",
			r.options.Position, source, r.tree.FormatExportFlags())
	}
	r.addWarning("left out the changes to %d files by the import of %s, which began after position %d and is not complete; run it again",
		len(r.tree.Restored), source, attempt.Position)
	return nil
}
