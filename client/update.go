package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// Update reads path with ReadLatestFile, saves what edit returns, and starts again after
// a VersionMismatch, until ctx ends. Reading again cannot resolve any other conflict,
// so that receipt is returned. edit may run several times and may modify content,
// which is nil if the file does not exist. An error from edit ends the update
// and is returned as it is. The agents that lose on one file retry one at a time.
func (a *Agent) Update(ctx context.Context, path, message string, edit func(content []byte, exists bool) ([]byte, error)) (Receipt, error) {
	return a.saveUntilCurrent(ctx, message, func() ([]Operation, error) {
		file, err := a.client.ReadLatestFile(ctx, path)
		if err != nil && !errors.Is(err, apierror.NotFound) {
			return nil, err
		}
		edited, err := edit(file.Content, err == nil)
		return []Operation{Put(path, edited, BaseVersion(file.Version))}, err
	})
}

// UpdateFiles is Update for one atomic change of several files, which it reads at one position.
// contents has an element for each of paths that exists. edit sets an element to write or create
// a file, and deletes one to delete it. The change asserts the files that edit leaves as they were.
func (a *Agent) UpdateFiles(
	ctx context.Context, paths []string, message string, edit func(contents map[string][]byte) error,
) (Receipt, error) {
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	source := a.client.reader
	return a.saveUntilCurrent(ctx, message, func() ([]Operation, error) {
		files, err := source.ReadLatestFiles(ctx, paths)
		if source = source.WithRepeatedReads(); err != nil {
			return nil, err
		}
		contents := make(map[string][]byte, len(files))
		for _, file := range files {
			if file.Version != 0 {
				contents[file.Path] = file.Content
			}
		}
		if err := edit(contents); err != nil {
			return nil, err
		}
		for path := range contents {
			if _, wasRead := slices.BinarySearch(paths, path); !wasRead {
				return nil, apierror.New(apierror.InvalidArgument, "edit added %q, which is not in paths", path)
			}
		}
		return listEditOperations(files, contents), nil
	})
}

// listEditOperations compares hashes, because an edit may have modified the content of files.
func listEditOperations(files []File, contents map[string][]byte) []Operation {
	operations := make([]Operation, len(files))
	for index, file := range files {
		base := BaseVersion(file.Version)
		switch content, exists := contents[file.Path]; {
		case exists && (file.Version == 0 || uint64(len(content)) != file.Size || sha256.Sum256(content) != file.SHA256):
			operations[index] = Put(file.Path, content, base)
		case !exists && file.Version != 0:
			operations[index] = Delete(file.Path, base)
		default:
			operations[index] = Assert(file.Path, base)
		}
	}
	return operations
}

// saveUntilCurrent saves the result of buildOperations, and starts again after a VersionMismatch.
func (a *Agent) saveUntilCurrent(ctx context.Context, message string, buildOperations func() ([]Operation, error)) (Receipt, error) {
	for pacer := a.client.NewRetryPacer(); ; {
		operations, err := buildOperations()
		if err != nil {
			return Receipt{}, err
		}
		receipt, err := a.Save(ctx, Change{Message: message, Files: operations})
		if err != nil || !slices.ContainsFunc(receipt.Conflicts, func(conflict Conflict) bool { return conflict.Reason == VersionMismatch }) {
			return receipt, err
		}
		if err := pacer.WaitForTurn(ctx, receipt); err != nil {
			return receipt, err
		}
	}
}
