package treemerge

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// GetSizes returns the size of each of objectIDs that is present. Unlike the source, the workspace does not try to fetch the others.
func (w *Workspace) GetSizes(ctx context.Context, objectIDs []string) (map[string]uint64, error) {
	sizes := map[string]uint64{}
	if len(objectIDs) == 0 {
		return sizes, nil
	}
	output, err := w.RunGitWithInput(ctx, gitrepo.JoinLines(objectIDs), "cat-file", "--buffer", "--batch-check=%(objectname) %(objectsize)")
	for line := range strings.Lines(output) {
		objectID, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		if size, err := strconv.ParseUint(digits, 10, 64); err == nil { // otherwise "missing"
			sizes[objectID] = size
		}
	}
	return sizes, err
}

// FetchObjects makes a partial clone fetch those of objectIDs that it lacks, in one request.
func (w *Workspace) FetchObjects(ctx context.Context, objectIDs []string) (fetchErr error) {
	for _, remote := range w.promisorRemotes {
		sizes, err := w.GetSizes(ctx, objectIDs)
		if err != nil {
			return err
		}
		var missingIDs []string
		for _, objectID := range objectIDs {
			if _, isPresent := sizes[objectID]; !isPresent {
				missingIDs, sizes[objectID] = append(missingIDs, objectID), 0
			}
		}
		if len(missingIDs) == 0 {
			return nil
		}
		if fetchErr = w.source.FetchObjects(ctx, remote, missingIDs); fetchErr == nil {
			return nil
		}
		fetchErr = fmt.Errorf("fetch %d objects of the partial clone from remote %s: %w", len(missingIDs), remote, fetchErr)
	}
	return fetchErr
}

// FetchDifferences is FetchObjects for the blobs that differ between two trees.
func (w *Workspace) FetchDifferences(ctx context.Context, oldTree, newTree string) error {
	if len(w.promisorRemotes) == 0 {
		return nil
	}
	removed, added, err := w.ListTreeDifferences(ctx, oldTree, newTree)
	return cmp.Or(err, w.FetchFiles(ctx, append(removed, added...)))
}

// FetchFiles is FetchObjects for the blobs of files.
func (w *Workspace) FetchFiles(ctx context.Context, files []gitrepo.File) error {
	return w.FetchObjects(ctx, listBlobIDs(files))
}

func listBlobIDs(files []gitrepo.File) (blobIDs []string) {
	for _, file := range files {
		if file.Mode != 0 && file.Mode != client.ModeSubmodule {
			blobIDs = append(blobIDs, file.ObjectID)
		}
	}
	return blobIDs
}

// GetTrees returns the tree of each of commits, and fetches those that a partial clone lacks.
func (w *Workspace) GetTrees(ctx context.Context, commits ...string) ([]string, error) {
	reader, err := w.OpenObjectReader(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	trees := make([]string, len(commits))
	err = reader.ReadObjects(commits, func(index int, content []byte) {
		header, _, _ := strings.Cut(string(content), "\n")
		trees[index] = strings.Clone(strings.TrimPrefix(header, "tree "))
	})
	if err != nil {
		return nil, err
	}
	return trees, w.FetchObjects(ctx, trees)
}

// ListChanges returns the files in which newTree differs from oldTree, with their sizes. A deletion has mode 0.
func (w *Workspace) ListChanges(ctx context.Context, oldTree, newTree string) (files []gitrepo.File, _ error) {
	for sides, err := range w.StreamDifferences(ctx, "", oldTree, newTree, "--") {
		if err != nil {
			return nil, err
		}
		files = append(files, sides[1])
	}
	if err := w.FetchFiles(ctx, files); err != nil {
		return nil, err
	}
	sizes, err := w.GetSizes(ctx, listBlobIDs(files))
	for index, file := range files {
		files[index].Size = sizes[file.ObjectID]
		if file.Mode == client.ModeSubmodule {
			files[index].Size = uint64(len(file.ObjectID))
		}
	}
	return files, err
}

// ListChangedPaths returns the paths of the files in which two trees differ. It reads no blob.
func (w *Workspace) ListChangedPaths(ctx context.Context, oldTree, newTree string) (map[string]bool, error) {
	paths := map[string]bool{}
	differences, err := w.ListDifferences(ctx, oldTree, newTree)
	for _, sides := range differences {
		paths[sides[0].Path] = true
	}
	return paths, err
}
