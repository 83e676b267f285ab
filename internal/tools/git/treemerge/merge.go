package treemerge

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// git reads the attributes of a merge from the working tree.
const attributesDirectory = "attributes"

// unionDriver replaces git's own, which restores lines that one side removed. It fails, and so leaves the file to resolveUnions.
const unionDriver = "false"

// The exit codes of git.
const (
	exitConflict = 1
	exitUsage    = 129
)

// ErrShallowClone means that `git fetch --unshallow` must precede the merge.
var ErrShallowClone = errors.New("the clone is shallow, and lacks commits that the merge needs")

// Side selects the version of a conflicting hunk or file. Its value is the stage of that version in git's index.
type Side int

// The sides.
const (
	NoSide Side = 0
	Ours   Side = 2
	Theirs Side = 3
)

// Merge is the input of a three-way merge: three tree ids.
type Merge struct {
	Base, Ours, Theirs string
	// Winner, if set, resolves every conflict. A new file then follows the rename of its directory.
	Winner Side
}

// Conflict is one conflict of git, such as "content" or "rename/delete", with the paths that it involves.
type Conflict struct {
	Kind  string
	Paths []string
}

// Result is a merged tree. If Merge.Winner is not set, the tree is meaningless at the paths of Conflicts.
type Result struct {
	Tree      string
	Conflicts []Conflict
}

const baseStage = 1

// stageFiles is indexed by baseStage, and by a Side for each side.
type stageFiles [4]gitrepo.File

// MergeTrees applies the changes from merge.Base to merge.Theirs to merge.Ours.
func (w *Workspace) MergeTrees(ctx context.Context, merge Merge) (Result, error) {
	switch {
	case merge.Base == merge.Ours:
		return Result{Tree: merge.Theirs}, nil
	case merge.Base == merge.Theirs, merge.Ours == merge.Theirs:
		return Result{Tree: merge.Ours}, nil
	}
	output, commits, err := w.runMergeTree(ctx, merge)
	if err != nil {
		return Result{}, err
	}
	result, stages, err := parseMergeOutput(output)
	if err == nil {
		result, err = w.resolveUnions(ctx, result, stages)
	}
	if err != nil || len(result.Conflicts) == 0 {
		return result, err
	}
	collisions, err := w.listRenameCollisions(ctx, merge, stages, commits)
	if result.Conflicts = append(result.Conflicts, collisions...); err == nil && merge.Winner != NoSide {
		result.Tree, err = w.resolveConflicts(ctx, merge, result, stages)
	}
	for _, conflict := range result.Conflicts {
		for index, path := range conflict.Paths {
			conflict.Paths[index] = trimDisplacement(path, commits)
		}
	}
	return result, err
}

// MergeCommits returns git's virtual merge base of commits, except that the earlier of them wins a conflict.
// It fails with ErrShallowClone if the clone may lack a common ancestor.
func (w *Workspace) MergeCommits(ctx context.Context, commits []string) (string, error) {
	if len(commits) == 0 {
		return w.EmptyTree, nil
	}
	trees, err := w.GetTrees(ctx, commits...)
	if err != nil {
		return "", err
	}
	merged := Result{Tree: trees[0]}
	for index := 1; index < len(commits); index++ {
		mergeBases, err := w.QueryGit(ctx, slices.Concat([]string{"merge-base", "--all", commits[index]}, commits[:index])...)
		if err != nil {
			return "", err
		} else if mergeBases == "" && gitrepo.IsExistingPath(w.directory, ".git/shallow") {
			return "", ErrShallowClone
		}
		base, err := w.MergeCommits(ctx, strings.Fields(mergeBases))
		if err != nil {
			return "", err
		}
		if merged, err = w.MergeTrees(ctx, Merge{Base: base, Ours: merged.Tree, Theirs: trees[index], Winner: Ours}); err != nil {
			return "", err
		}
	}
	return merged.Tree, nil
}

// trimDisplacement returns PATH for PATH~COMMIT, to which git moves a file that collides with a directory or with another type of file.
func trimDisplacement(path string, commits []string) string {
	for _, commit := range commits {
		path = strings.TrimSuffix(path, "~"+commit)
	}
	return path
}

// runMergeTree wraps the trees in commits, because git 2.39 takes no explicit merge base. It returns those of the two sides.
func (w *Workspace) runMergeTree(ctx context.Context, merge Merge) (output string, commits []string, _ error) {
	if err := cmp.Or(w.FetchDifferences(ctx, merge.Base, merge.Ours), w.FetchDifferences(ctx, merge.Base, merge.Theirs)); err != nil {
		return "", nil, err
	}
	marks, err := w.writeObjects(ctx, func(stream *bufio.Writer) error {
		w.writeCommit(stream, 1, merge.Base, "")
		w.writeCommit(stream, 2, merge.Ours, "from :1\n")
		w.writeCommit(stream, 3, merge.Theirs, "from :1\n")
		fmt.Fprint(stream, "\nget-mark :2\nget-mark :3\n")
		return nil
	})
	if err != nil {
		return "", nil, err
	}
	commits = strings.Fields(marks)
	output, err = w.withAttributes().RunGit(ctx, append([]string{"merge-tree", "--write-tree", "-z"}, commits...)...)
	switch exitCode := gitrepo.GetExitCode(err); {
	case exitCode == exitConflict && output != "": // a bad revision has the same exit code
		return output, commits, nil
	case exitCode == exitUsage:
		return "", nil, fmt.Errorf("a merge needs git 2.38 or later: %w", err)
	}
	return output, commits, err
}

func (w *Workspace) withAttributes() *gitrepo.Repository {
	return w.WithOptions("-C", filepath.Join(w.directory, attributesDirectory), "--work-tree=.", "-c", "merge.union.driver="+unionDriver)
}

// parseMergeOutput parses the NUL-terminated fields of `git merge-tree -z`: the tree, a "MODE ID STAGE\tPATH" for each stage
// of a conflict, an empty field, and for each message its path count, paths, type and text. Advice on submodules may follow.
func parseMergeOutput(output string) (result Result, stages map[string]stageFiles, _ error) {
	fields := strings.Split(output, "\x00")
	result.Tree, stages = fields[0], map[string]stageFiles{}
	for fields = fields[1:]; len(fields) > 0 && fields[0] != ""; fields = fields[1:] {
		attributes, path, _ := strings.Cut(fields[0], "\t")
		var octalMode, objectID string
		var stage uint8
		_, scanErr := fmt.Sscan(attributes, &octalMode, &objectID, &stage)
		mode, modeErr := gitformat.ParseMode(octalMode)
		files := stages[path]
		if scanErr != nil || modeErr != nil || int(stage) >= len(files) {
			return result, nil, fmt.Errorf("git merge-tree printed %q, expected a mode, an object id, a stage and a path", fields[0])
		}
		files[stage] = gitrepo.File{Path: path, Mode: mode, ObjectID: objectID}
		stages[path] = files
	}
	hasConflicts := len(fields) > 1
	for fields = fields[min(1, len(fields)):]; len(fields) > 0; {
		pathCount, err := strconv.Atoi(fields[0])
		if err != nil || pathCount < 0 || pathCount > len(fields)-3 {
			break
		}
		if kind, isConflict := strings.CutPrefix(fields[pathCount+1], "CONFLICT"); isConflict {
			result.Conflicts = append(result.Conflicts, Conflict{strings.Trim(kind, " ()"), fields[1 : pathCount+1]})
		}
		fields = fields[pathCount+3:]
	}
	if hasConflicts && len(result.Conflicts) == 0 {
		return result, nil, fmt.Errorf("git merge-tree failed without naming a conflict: %q", output)
	}
	return result, stages, nil
}
