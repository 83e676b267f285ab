package gitexport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/treemerge"
)

// writeMergeCommit merges the branch's tip into the imported commit, whose side wins a conflict.
// The commit has no change of its own, because `git rebase` drops it and replays the branch's earlier commits.
func (r *exportRun) writeMergeCommit(ctx context.Context, branch *branchState) (string, error) {
	workspace, err := treemerge.OpenWorkspace(ctx, r.Repository, gitformat.ObjectFormat(len(r.emptyTree)))
	if err != nil {
		return "", err
	}
	defer workspace.Close()
	trees, treesErr := workspace.GetTrees(ctx, branch.parent.commit)
	merged, mergeErr := workspace.MergeCommits(ctx, []string{branch.parent.commit, branch.tip})
	if err := cmp.Or(treesErr, mergeErr); err != nil {
		return "", err
	}
	imported, err := r.store.GetChange(ctx, max(branch.position, r.retention.Oldest, 1))
	if err != nil {
		return "", err
	}
	files, listErr := workspace.ListChanges(ctx, trees[0], merged)
	reader, err := workspace.OpenObjectReader(ctx)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	files = slices.DeleteFunc(files, func(file gitrepo.File) bool { return r.isExcluded(file.Path) })
	return r.RunFastImport(ctx, scratchRef, func(stream *bufio.Writer) error {
		message := "Merge the earlier exports into commit " + branch.parent.commit + "\n\n" + branch.tipTrailers.Format()
		r.startCommit(stream, lineage.Identity, imported.GetTime(), message, branch.parent.commit)
		fmt.Fprintf(stream, "merge %s\n", branch.tip)
		for _, file := range files {
			fmt.Fprintf(stream, "D %s\n", gitformat.QuotePath(file.Path))
		}
		files = slices.DeleteFunc(files, func(file gitrepo.File) bool { return file.Mode == 0 })
		err := reader.ReadContents(files, func(index int, content []byte) {
			file := client.File{Entry: client.Entry{Path: files[index].Path, Mode: files[index].Mode}, Content: content}
			_ = r.writeFile(stream, file) // RunFastImport reports git's own error
		})
		fmt.Fprint(stream, "\nget-mark :1\n")
		return cmp.Or(listErr, err)
	})
}
