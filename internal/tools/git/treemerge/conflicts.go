package treemerge

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// RenameCollision is the Conflict.Kind of the old and the new path of a rename onto a path that the other side created.
// Git names only the new one.
const RenameCollision = "rename collision"

const contentConflict = "contents"

// FindUnionPaths returns those of paths that have the attribute merge=union.
func (w *Workspace) FindUnionPaths(ctx context.Context, paths []string) (map[string]bool, error) {
	output, err := w.withAttributes().RunGitWithInput(ctx, strings.Join(append(paths, ""), "\x00"), "check-attr", "-z", "--stdin", "merge")
	isUnion := map[string]bool{}
	for fields := strings.Split(output, "\x00"); len(fields) >= 3; fields = fields[3:] { // the path, the attribute and its value
		isUnion[fields[0]] = fields[2] == "union"
	}
	return isUnion, err
}

// resolveUnions removes the conflicts in the lines of files that have the attribute merge=union.
func (w *Workspace) resolveUnions(ctx context.Context, result Result, stages map[string]stageFiles) (Result, error) {
	isCandidate := map[string]bool{}
	for path, versions := range stages {
		isCandidate[path] = change.IsRegularMode(versions[Ours].Mode) && change.IsRegularMode(versions[Theirs].Mode) &&
			(change.IsRegularMode(versions[baseStage].Mode) || versions[Ours].Mode == versions[Theirs].Mode)
	}
	var paths []string
	for _, conflict := range result.Conflicts {
		for _, path := range conflict.Paths {
			if conflict.Kind != contentConflict {
				isCandidate[path] = false
			} else if isCandidate[path] {
				paths = append(paths, path)
			}
		}
	}
	if len(paths) == 0 {
		return result, nil
	}
	isUnion, err := w.FindUnionPaths(ctx, paths)
	if err != nil {
		return result, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return !isCandidate[path] || !isUnion[path] })
	files, err := w.FindFiles(ctx, result.Tree, paths)
	if err != nil {
		return result, err
	}
	for path, file := range files {
		if file.ObjectID, err = w.mergeBlobs(ctx, stages[path], NoSide); err != nil {
			return result, err
		} else if files[path] = file; file.ObjectID == "" {
			delete(files, path)
		} else {
			delete(stages, path)
		}
	}
	result.Conflicts = slices.DeleteFunc(result.Conflicts, func(conflict Conflict) bool { return files[conflict.Paths[0]].Mode != 0 })
	result.Tree, err = w.EditTree(ctx, result.Tree, slices.Collect(maps.Values(files)))
	return result, err
}

// listRenameCollisions returns a conflict for each rename to or below a new path that both sides have, as a file or a directory.
func (w *Workspace) listRenameCollisions(
	ctx context.Context, merge Merge, stages map[string]stageFiles, commits []string,
) (collisions []Conflict, _ error) {
	isCollision := map[string]bool{}
	for path, versions := range stages {
		original := trimDisplacement(path, commits)
		if original != path || versions[baseStage].Mode == 0 && versions[Ours].Mode != 0 && versions[Theirs].Mode != 0 {
			isCollision[original] = true
		}
	}
	if len(isCollision) == 0 {
		return nil, nil
	}
	for _, tree := range []string{merge.Ours, merge.Theirs} {
		newPaths, err := w.FindRenames(ctx, merge.Base, tree)
		if err != nil {
			return nil, err
		}
		for oldPath, newPath := range newPaths {
			for ; newPath != "."; newPath = path.Dir(newPath) {
				if isCollision[newPath] {
					collisions = append(collisions, Conflict{RenameCollision, []string{oldPath, newPath}})
				}
			}
		}
	}
	return collisions, nil
}

// resolveConflicts merges a regular file whose only conflict is in its content by hunks, and leaves a file where git has
// moved it with its directory. Every path of any other conflict gets the winner's state.
func (w *Workspace) resolveConflicts(ctx context.Context, merge Merge, result Result, stages map[string]stageFiles) (string, error) {
	isContent, isWhole, isStructural := map[string]bool{}, map[string]bool{}, map[string]bool{}
	var moves []Conflict
	for _, conflict := range result.Conflicts {
		for _, path := range conflict.Paths {
			switch conflict.Kind {
			case "directory rename suggested":
				moves = append(moves, conflict)
			case contentConflict:
				isContent[path] = true
			case "binary":
				isWhole[path] = true
			case RenameCollision: // the winner's stage of the new path has the edits that its own rename carried
				isStructural[conflict.Paths[0]], isWhole[conflict.Paths[1]] = true, true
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
			if !isWhole[path] && change.IsRegularMode(versions[Ours].Mode) && change.IsRegularMode(versions[Theirs].Mode) {
				blobID, err := w.mergeBlobs(ctx, versions, merge.Winner)
				if err != nil {
					return "", err
				}
				if file.ObjectID = cmp.Or(blobID, file.ObjectID); versions[baseStage].Mode != 0 {
					file.Mode = mergedFiles[path].Mode
				}
			}
		}
		file.Path = path
		edits = append(edits, file)
	}
	return w.EditTree(ctx, result.Tree, edits)
}

// mergeBlobs returns the id of the merged content, or "" if a version is binary.
// Without a winner, a conflicting hunk gets the lines that either side added.
func (w *Workspace) mergeBlobs(ctx context.Context, versions stageFiles, winner Side) (string, error) {
	reader, err := w.OpenObjectReader(ctx)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var contents [len(versions)][]byte
	for stage, file := range versions {
		if change.IsRegularMode(file.Mode) {
			if err := reader.ReadObjects([]string{file.ObjectID}, func(_ int, content []byte) { contents[stage] = content }); err != nil {
				return "", err
			}
		}
	}
	if slices.ContainsFunc(contents[:], linediff.IsBinary) {
		return "", nil
	}
	base, ours, theirs := contents[baseStage], contents[Ours], contents[Theirs]
	var merged []byte
	if resolution, hasWinner := map[Side]linediff.Resolution{Ours: linediff.KeepOurs, Theirs: linediff.KeepTheirs}[winner]; hasWinner {
		merged = linediff.MergeAndResolve(base, ours, theirs, resolution).Content
	} else {
		merged = linediff.MergeUnion(base, ours, theirs)
	}
	return w.RunGitWithInput(ctx, string(merged), "hash-object", "-w", "--no-filters", "--stdin")
}
