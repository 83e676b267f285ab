package treemerge

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// git reads the attributes of a merge from the working tree.
const (
	attributesDirectory = "attributes"
	emptyDirectory      = "empty"
)

// The exit codes of git.
const (
	exitConflict = 1
	exitUsage    = 129
)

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
	// UsesAttributes applies the files of SetAttributes.
	UsesAttributes bool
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

// stageFiles is indexed by the stage: 1 for the base, and a Side for each side.
type stageFiles [4]gitrepo.File

// MergeTrees applies the changes from merge.Base to merge.Theirs to merge.Ours.
func (w *Workspace) MergeTrees(ctx context.Context, merge Merge) (Result, error) {
	switch {
	case merge.Base == merge.Ours:
		return Result{Tree: merge.Theirs}, nil
	case merge.Base == merge.Theirs, merge.Ours == merge.Theirs:
		return Result{Tree: merge.Ours}, nil
	}
	output, err := w.runMergeTree(ctx, merge)
	if err != nil {
		return Result{}, err
	}
	result, stages, err := parseMergeOutput(output)
	if err == nil && merge.Winner != NoSide && len(result.Conflicts) > 0 {
		result.Tree, err = w.resolveConflicts(ctx, merge, result, stages)
	}
	return result, err
}

// runMergeTree wraps the trees in commits, because git 2.39 takes no explicit merge base.
func (w *Workspace) runMergeTree(ctx context.Context, merge Merge) (string, error) {
	if err := cmp.Or(w.FetchDifferences(ctx, merge.Base, merge.Ours), w.FetchDifferences(ctx, merge.Base, merge.Theirs)); err != nil {
		return "", err
	}
	commits, err := w.writeObjects(ctx, func(stream *bufio.Writer) error {
		w.writeCommit(stream, 1, merge.Base, "")
		w.writeCommit(stream, 2, merge.Ours, "from :1\n")
		w.writeCommit(stream, 3, merge.Theirs, "from :1\n")
		fmt.Fprint(stream, "\nget-mark :2\nget-mark :3\n")
		return nil
	})
	workingTree := filepath.Join(w.directory, emptyDirectory)
	if merge.UsesAttributes {
		workingTree = filepath.Join(w.directory, attributesDirectory)
	}
	if err := cmp.Or(err, os.MkdirAll(workingTree, 0o700)); err != nil {
		return "", err
	}
	output, err := w.WithOptions("-C", workingTree, "--work-tree=.").
		RunGit(ctx, append([]string{"merge-tree", "--write-tree", "-z"}, strings.Fields(commits)...)...)
	switch exitCode := gitrepo.GetExitCode(err); {
	case exitCode == exitConflict && output != "": // a bad revision has the same exit code
		return output, nil
	case exitCode == exitUsage:
		return "", fmt.Errorf("a merge needs git 2.38 or later: %w", err)
	}
	return output, err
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

// resolveConflicts merges a regular file whose only conflict is in its content by hunks, and leaves a file where git has
// moved it with its directory. Every path of any other conflict gets the winner's state.
func (w *Workspace) resolveConflicts(ctx context.Context, merge Merge, result Result, stages map[string]stageFiles) (string, error) {
	isContent, isBinary, isStructural := map[string]bool{}, map[string]bool{}, map[string]bool{}
	var moves []Conflict
	for _, conflict := range result.Conflicts {
		for _, path := range conflict.Paths {
			switch conflict.Kind {
			case "directory rename suggested":
				moves = append(moves, conflict)
			case "contents":
				isContent[path] = true
			case "binary":
				isBinary[path] = true
			default:
				isStructural[path] = true
			}
		}
	}
	for _, move := range moves {
		if slices.ContainsFunc(move.Paths, func(path string) bool { return isStructural[path] }) {
			for _, path := range move.Paths {
				isStructural[path] = true
			}
		}
	}
	paths := slices.AppendSeq(slices.Collect(maps.Keys(isContent)), maps.Keys(isStructural))
	winnerFiles, winnerErr := w.FindFiles(ctx, map[Side]string{Ours: merge.Ours, Theirs: merge.Theirs}[merge.Winner], paths)
	mergedFiles, mergedErr := w.FindFiles(ctx, result.Tree, paths)
	if err := cmp.Or(winnerErr, mergedErr); err != nil {
		return "", err
	}
	var edits []gitrepo.File
	for _, path := range paths {
		file, versions := winnerFiles[path], stages[path]
		if !isStructural[path] && versions[Ours].Mode != 0 && versions[Theirs].Mode != 0 {
			file = versions[merge.Winner]
			if !isBinary[path] && IsRegular(versions[Ours].Mode) && IsRegular(versions[Theirs].Mode) {
				var err error
				if file.ObjectID, err = w.mergeBlobs(ctx, versions, merge.Winner); err != nil {
					return "", err
				}
				if versions[1].Mode != 0 {
					file.Mode = mergedFiles[path].Mode
				}
			}
		}
		file.Path = path
		edits = append(edits, file)
	}
	return w.EditTree(ctx, result.Tree, edits)
}

// IsRegular reports whether mode is that of a file whose lines git can merge.
func IsRegular(mode client.Mode) bool {
	return mode == client.ModeFile || mode == client.ModeExecutable
}

func (w *Workspace) mergeBlobs(ctx context.Context, versions stageFiles, winner Side) (string, error) {
	reader, err := w.OpenObjectReader(ctx)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var contents [len(versions)][]byte
	for stage, file := range versions {
		if IsRegular(file.Mode) {
			if err := reader.ReadObjects([]string{file.ObjectID}, func(_ int, content []byte) { contents[stage] = content }); err != nil {
				return "", err
			}
		}
	}
	merged, _, err := w.MergeTexts(ctx, contents[1], contents[Ours], contents[Theirs], winner)
	if err != nil {
		return "", err
	}
	return w.RunGitWithInput(ctx, string(merged), "hash-object", "-w", "--stdin")
}

// MergeTexts merges three versions of one file with `git merge-file`. Without a winner, a conflict leaves isMerged false.
func (w *Workspace) MergeTexts(ctx context.Context, base, ours, theirs []byte, winner Side) (merged []byte, isMerged bool, _ error) {
	arguments := append([]string{"merge-file"}, map[Side][]string{Ours: {"--ours"}, Theirs: {"--theirs"}}[winner]...)
	for index, content := range [][]byte{ours, base, theirs} {
		path := filepath.Join(w.directory, fmt.Sprint("text", index))
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return nil, false, err
		}
		arguments = append(arguments, path)
	}
	// The exit code is the number of conflicts, or 255 for a binary file.
	if _, err := w.RunGit(ctx, arguments...); gitrepo.GetExitCode(err) > 0 && winner == NoSide {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	merged, err := os.ReadFile(filepath.Join(w.directory, "text0"))
	return merged, err == nil, err
}
