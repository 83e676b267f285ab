package gitbridge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// A difference of more than filesPerVerifier files is hashed by several git processes.
const (
	maxVerifierCount = 8
	filesPerVerifier = 1024
)

// verifyCommits computes each commit's tree digest from what git reads back, and
// compares it with the store's. The digest is a sum over files, so the cost is
// that of git's own difference from the previous commit.
func (r *exportRun) verifyCommits(ctx context.Context, previous checkpoint, commits []checkpoint) error {
	for _, current := range commits {
		removed, added, err := r.listTreeDifferences(ctx, cmp.Or(previous.commit, r.emptyTree), current.commit)
		if err != nil {
			return err
		}
		removedDigest, err := r.computeDigest(ctx, removed)
		if err != nil {
			return err
		}
		addedDigest, err := r.computeDigest(ctx, added)
		if err != nil {
			return err
		}
		if digest := previous.head.TreeDigest.Subtract(removedDigest).Add(addedDigest); digest != current.head.TreeDigest {
			return fmt.Errorf("commit %s has tree digest %s, expected %s at position %d; the branch was not moved",
				current.commit, digest, current.head.TreeDigest, current.head.Position)
		}
		previous = current
	}
	return nil
}

func (r *repository) listTreeDifferences(ctx context.Context, oldTree, newTree string) (removed, added []sourceFile, err error) {
	// Each difference is ":OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS", then its path.
	var attributes []string
	for field, err := range r.streamFields(ctx, "diff-tree", "-r", "-z", "--raw", "--no-renames", "--ignore-submodules=none", oldTree, newTree) {
		if err != nil {
			return nil, nil, err
		}
		if attributes == nil {
			if attributes = strings.Fields(strings.TrimPrefix(field, ":")); len(attributes) != 5 {
				return nil, nil, fmt.Errorf("git diff-tree printed %q, expected 5 fields", field)
			}
			continue
		}
		for side, files := range []*[]sourceFile{&removed, &added} {
			if mode, err := gitformat.ParseMode(attributes[side]); err != nil {
				return nil, nil, err
			} else if mode != 0 {
				*files = append(*files, sourceFile{path: field, mode: mode, objectID: strings.Clone(attributes[2+side])})
			}
		}
		attributes = nil
	}
	return removed, added, nil
}

func (r *repository) computeDigest(ctx context.Context, files []sourceFile) (digest client.Hash, err error) {
	chunks := slices.Collect(slices.Chunk(files, max(filesPerVerifier, len(files)/maxVerifierCount+1)))
	digests := make([]client.Hash, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	for chunkIndex, chunk := range chunks {
		group.Go(func() error {
			reader, err := r.openObjectReader(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			return reader.readContents(chunk, func(index int, content []byte) {
				digests[chunkIndex] = digests[chunkIndex].Add(change.HashEntry(chunk[index].path, chunk[index].mode, sha256.Sum256(content)))
			})
		})
	}
	err = group.Wait()
	for _, term := range digests {
		digest = digest.Add(term)
	}
	return digest, err
}
