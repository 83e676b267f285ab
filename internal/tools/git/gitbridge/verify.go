package gitbridge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A difference of more than filesPerVerifier files is hashed by several git processes.
const (
	maxVerifierCount = 8
	filesPerVerifier = 1024
)

const digestCacheDirectory = "cutlog/tree-digests-v1"

// verifyCommits computes each commit's tree digest from what git reads back, and
// compares it with the store's. The digest is a sum over files, so the cost is
// that of git's own difference from the previous commit.
func (r *exportRun) verifyCommits(ctx context.Context, previous checkpoint, commits []checkpoint) error {
	for _, current := range commits {
		if err := r.verifyCommit(ctx, previous, current); err != nil {
			return err
		}
		previous = current
	}
	return nil
}

func (r *exportRun) verifyCommit(ctx context.Context, previous, current checkpoint) error {
	removed, added, err := r.listTreeDifferences(ctx, cmp.Or(previous.commit, r.emptyTree), current.commit)
	if err != nil {
		return err
	}
	expected := current.head.TreeDigest.Subtract(previous.head.TreeDigest)
	if actual, err := r.computeDigestChange(ctx, removed, added); err != nil || actual == expected {
		return err
	}
	// Any version may be undecodable, but all are read again only if git's rules do not explain the difference.
	for _, isCandidate := range []func(*client.Entry) bool{mayBeRefusedByGit, func(*client.Entry) bool { return true }} {
		omissions, err := r.listOmissions(ctx, previous.head.Position, current.head.Position, isCandidate)
		if err != nil {
			return err
		}
		isOmitted := func(file sourceFile) bool { return omissions[file.path].Path != "" }
		removed, added = slices.DeleteFunc(removed, isOmitted), slices.DeleteFunc(added, isOmitted)
		actual, err := r.computeDigestChange(ctx, removed, added)
		for _, omission := range omissions {
			actual = actual.Add(hashEntry(omission.New)).Subtract(hashEntry(omission.Old))
		}
		if err != nil || actual == expected {
			return err
		}
	}
	return fmt.Errorf("commit %s does not have the tree of position %d; the branch was not moved", current.commit, current.head.Position)
}

// hashEntry returns the term of entry in the tree digest, which is zero for nil or an absent file.
func hashEntry(entry *client.Entry) client.Hash {
	if entry == nil || entry.Version == 0 {
		return client.Hash{}
	}
	return change.HashEntry(entry.Path, entry.Mode, entry.SHA256)
}

// verifyImport checks an exact record against its commit, because earlier releases let any writer
// move one. That reads the whole tree, so the commit's digest is cached in the git directory.
func (r *exportRun) verifyImport(ctx context.Context, record protocol.ImportRecord) (verified checkpoint, err error) {
	verified.commit = record.Commit
	if verified.head, err = r.store.NewSnapshot(record.Position).GetHead(ctx); err != nil {
		return verified, err
	}
	gitDirectory, err := r.runGit(ctx, "rev-parse", "--absolute-git-dir")
	if err != nil {
		return verified, err
	}
	cachePath := filepath.Join(gitDirectory, digestCacheDirectory, record.Commit)
	if cached, _ := os.ReadFile(cachePath); string(cached) == verified.head.TreeDigest.String() {
		return verified, nil
	}
	_, files, err := r.listTreeDifferences(ctx, r.emptyTree, record.Commit)
	if err != nil {
		return verified, err
	}
	digest, err := r.computeDigest(ctx, files)
	if err != nil {
		return verified, err
	}
	if digest != verified.head.TreeDigest {
		return verified, fmt.Errorf("tag %s names position %d, which does not have that commit's tree; %s",
			record.FormatTagName(), record.Position, lineageRemedy)
	}
	writeCacheFile(cachePath, digest.String())
	return verified, nil
}

// writeCacheFile ignores errors: a failed write only makes the next export repeat the work.
func writeCacheFile(path, content string) {
	_ = os.MkdirAll(filepath.Dir(path), 0o777)
	_ = os.WriteFile(path, []byte(content), 0o666)
}

func (r *repository) computeDigestChange(ctx context.Context, removed, added []sourceFile) (client.Hash, error) {
	removedDigest, removedErr := r.computeDigest(ctx, removed)
	addedDigest, addedErr := r.computeDigest(ctx, added)
	return addedDigest.Subtract(removedDigest), cmp.Or(removedErr, addedErr)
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
				term := change.HashEntry(chunk[index].path, chunk[index].mode, sha256.Sum256(content))
				digests[chunkIndex] = digests[chunkIndex].Add(term)
			})
		})
	}
	err = group.Wait()
	for _, term := range digests {
		digest = digest.Add(term)
	}
	return digest, err
}
