package gitrepo

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// A difference of more than filesPerVerifier files is hashed by several git processes.
const (
	maxVerifierCount = 8
	filesPerVerifier = 1024
)

const digestCacheDirectory = "cutlog/tree-digests-v1"

func (r *Repository) getDigestCachePath(ctx context.Context, commit string) (string, error) {
	gitDirectory, err := r.RunGit(ctx, "rev-parse", "--absolute-git-dir")
	return filepath.Join(gitDirectory, digestCacheDirectory, commit), err
}

// ReadCachedDigest returns the tree digest that CacheDigest has stored for commit.
func (r *Repository) ReadCachedDigest(ctx context.Context, commit string) (digest client.Hash, isCached bool) {
	path, pathErr := r.getDigestCachePath(ctx, commit)
	content, readErr := os.ReadFile(path)
	decoded, decodeErr := hex.DecodeString(string(content))
	copy(digest[:], decoded)
	return digest, cmp.Or(pathErr, readErr, decodeErr) == nil && len(decoded) == len(digest)
}

// CacheDigest stores the tree digest of commit in the git directory, if that is writable.
func (r *Repository) CacheDigest(ctx context.Context, commit string, digest client.Hash) {
	if path, err := r.getDigestCachePath(ctx, commit); err == nil {
		WriteCacheFile(path, digest.String())
	}
}

// ComputeDigestChange returns what replacing the files removed with the files added adds to a tree digest.
func (r *Repository) ComputeDigestChange(ctx context.Context, removed, added []File) (client.Hash, error) {
	removedDigest, removedErr := r.ComputeDigest(ctx, removed)
	addedDigest, addedErr := r.ComputeDigest(ctx, added)
	return addedDigest.Subtract(removedDigest), cmp.Or(removedErr, addedErr)
}

// ComputeDigest returns the tree digest of files.
func (r *Repository) ComputeDigest(ctx context.Context, files []File) (digest client.Hash, err error) {
	chunks := slices.Collect(slices.Chunk(files, max(filesPerVerifier, len(files)/maxVerifierCount+1)))
	digests := make([]client.Hash, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	for chunkIndex, chunk := range chunks {
		group.Go(func() error {
			reader, err := r.OpenObjectReader(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			return reader.ReadContents(chunk, func(index int, content []byte) {
				term := change.HashEntry(chunk[index].Path, chunk[index].Mode, sha256.Sum256(content))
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

// WriteCacheFile ignores errors: a failed write only makes the next command repeat the work.
func WriteCacheFile(path, content string) {
	_ = os.MkdirAll(filepath.Dir(path), 0o777)
	_ = os.WriteFile(path, []byte(content), 0o666)
}
