package gitexport

import (
	"bufio"
	"context"
	"fmt"
	"maps"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

// With Options.Prefix, every tree digest covers only the files below it, and the other files stay as the imported commit has them.

func (r *exportRun) isExcluded(path string) bool { return !change.HasPrefix(path, r.options.Prefix) }

// getHead returns the head at position, with the digest of the exported files.
func (r *exportRun) getHead(ctx context.Context, position uint64) (client.Head, error) {
	head, err := r.store.NewSnapshot(position).GetHead(ctx)
	if err != nil || r.options.Prefix == "" {
		return head, err
	}
	head.TreeDigest = r.prefixHead.TreeDigest
	for difference, err := range r.store.NewSnapshot(r.prefixHead.Position).ListDifferences(ctx, position, r.options.Prefix) {
		if err != nil {
			return head, err
		}
		head.TreeDigest = head.TreeDigest.Add(lineage.HashEntry(difference.New)).Subtract(lineage.HashEntry(difference.Old))
	}
	r.prefixHead = head
	return head, nil
}

// limitTree removes the excluded files from tree.
func (r *exportRun) limitTree(ctx context.Context, tree *lineage.ExportedTree) (err error) {
	if r.options.Prefix == "" {
		return nil
	}
	maps.DeleteFunc(tree.Restored, func(path string, _ client.Entry) bool { return r.isExcluded(path) })
	if tree.Head, err = r.getHead(ctx, tree.Head.Position); err != nil {
		return err
	}
	return tree.UpdateDigest(ctx, r.store)
}

// checkPrefix requires a directory in the exported tree or in the parent commit, since agents may have deleted it.
func (r *exportRun) checkPrefix(ctx context.Context, branch *branchState) error {
	err := pathkind.Check(ctx, r.store.NewSnapshot(r.options.Position), r.options.Prefix, pathkind.Directory)
	if continuesExport := branch.tip != "" && branch.tip != branch.trusted.commit; err == nil || continuesExport {
		return nil
	}
	if isDirectory, parentErr := r.hasDirectory(ctx, branch.parent.commit); isDirectory || parentErr != nil {
		return parentErr
	}
	return err
}

func (r *exportRun) hasDirectory(ctx context.Context, commit string) (bool, error) {
	if commit == "" {
		return false, nil
	}
	objectType, err := r.DescribeObject(ctx, commit+":"+r.options.Prefix, "%(objecttype)")
	return objectType == "tree", err
}

// writeDeleteAll deletes the exported files of the commit that is being written.
func (r *exportRun) writeDeleteAll(stream *bufio.Writer) {
	if r.options.Prefix == "" {
		fmt.Fprint(stream, "deleteall\n")
	} else {
		fmt.Fprintf(stream, "D %s\n", gitformat.QuotePath(r.options.Prefix))
	}
}
