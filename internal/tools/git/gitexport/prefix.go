package gitexport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

// Every tree digest covers only the files below Options.Prefix that no other repository owns.
// The others stay as the imported commit has them.

func (r *exportRun) isLimited() bool { return r.options.Prefix != "" || len(r.foreignPaths) > 0 }

func (r *exportRun) isExcluded(path string) bool {
	return !change.HasPrefix(path, r.options.Prefix) || r.foreignPaths.Contains(path) && !r.includedFiles[path]
}

// listDifferences omits the excluded files.
func (r *exportRun) listDifferences(ctx context.Context, oldPosition, newPosition uint64) iter.Seq2[client.Difference, error] {
	return func(yield func(client.Difference, error) bool) {
		for difference, err := range r.store.NewSnapshot(oldPosition).ListDifferences(ctx, newPosition, r.options.Prefix) {
			if (err != nil || !r.isExcluded(difference.Path)) && !yield(difference, err) {
				return
			}
		}
	}
}

func isAtOrBelow(path, directory string) bool { return change.HasPrefix(path+"/file", directory) }

// isClaimed reports whether the options assign the uncertain path to this repository.
func (r *exportRun) isClaimed(path string) bool {
	return r.options.Prefix != "" && isAtOrBelow(r.options.Prefix, path) ||
		slices.ContainsFunc(r.options.IncludedPaths, func(included string) bool { return isAtOrBelow(path, included) })
}

// checkUncertainPaths refuses to guess whether a stored path is another repository's.
func (r *exportRun) checkUncertainPaths(ctx context.Context) error {
	var paths, omitted []string
	sortedPaths := slices.Sorted(maps.Keys(r.foreignPaths))
	for _, included := range r.options.IncludedPaths {
		if !slices.ContainsFunc(sortedPaths, func(path string) bool { return !r.foreignPaths[path] && isAtOrBelow(path, included) }) {
			r.addWarning("--include %s had no effect: no path at or below it has an unknown owner", gitformat.QuotePath(included))
		}
	}
	for _, path := range sortedPaths {
		if !r.foreignPaths[path] && r.isClaimed(path) {
			delete(r.foreignPaths, path)
			r.includedFiles[path] = true
			continue
		} else if !change.HasPrefix(path, r.options.Prefix) {
			continue
		} else if omitted = append(omitted, path); r.foreignPaths[path] {
			continue
		}
		err := pathkind.Check(ctx, r.store.NewSnapshot(r.options.Position), path, pathkind.File)
		if err == nil || errors.Is(err, pathkind.ErrWrongKind) {
			paths = append(paths, path)
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	if len(omitted) > 0 {
		r.addWarning("left out %d paths of other repositories, with the agents' work there:%s", len(omitted), pathset.FormatList(omitted))
	}
	if len(paths) == 0 || r.options.SkipUnexportable {
		return nil
	}
	return fmt.Errorf("%d paths may belong to another repository, or their history was collected:%s\n"+
		"repeat the export with --include PATH for each one that belongs to this repository, and --skip-unexportable to leave out the rest",
		len(paths), pathset.FormatList(paths))
}

// getHead returns the head at position, with the digest of the exported files.
func (r *exportRun) getHead(ctx context.Context, position uint64) (client.Head, error) {
	head, err := r.store.NewSnapshot(position).GetHead(ctx)
	if err != nil || !r.isLimited() {
		return head, err
	}
	head.TreeDigest = r.prefixHead.TreeDigest
	for difference, err := range r.listDifferences(ctx, r.prefixHead.Position, position) {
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
	if !r.isLimited() {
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
