package gitexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

var errTreeMismatch = errors.New("does not have the tree of position")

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
	removed, added, err := r.ListTreeDifferences(ctx, cmp.Or(previous.commit, r.emptyTree), current.commit)
	if err != nil {
		return err
	}
	isExcluded := func(file gitrepo.File) bool { return r.isExcluded(file.Path) }
	removed, added = slices.DeleteFunc(removed, isExcluded), slices.DeleteFunc(added, isExcluded)
	expected := current.head.TreeDigest.Subtract(previous.head.TreeDigest)
	if actual, err := r.ComputeDigestChange(ctx, removed, added); err != nil || actual == expected {
		return err
	}
	// Any version may be undecodable, but all are read again only if git's rules do not explain the difference.
	for _, isCandidate := range []func(*client.Entry) bool{mayBeRefusedByGit, func(*client.Entry) bool { return true }} {
		omissions, err := r.listOmissions(ctx, previous.head.Position, current.head.Position, isCandidate)
		if err != nil {
			return err
		}
		isOmitted := func(file gitrepo.File) bool { return omissions[file.Path].Path != "" }
		removed, added = slices.DeleteFunc(removed, isOmitted), slices.DeleteFunc(added, isOmitted)
		actual, err := r.ComputeDigestChange(ctx, removed, added)
		for _, omission := range omissions {
			actual = actual.Add(lineage.HashEntry(omission.New)).Subtract(lineage.HashEntry(omission.Old))
		}
		if err != nil || actual == expected {
			return err
		}
	}
	return fmt.Errorf("commit %s %w %d; the branch was not moved", current.commit, errTreeMismatch, current.head.Position)
}

// verifyImport checks an exact record against its commit, because earlier releases let any writer
// move one. That reads the whole tree, so the commit's digest is cached in the git directory.
func (r *exportRun) verifyImport(ctx context.Context, record protocol.ImportRecord) (verified checkpoint, err error) {
	verified.commit = record.Commit
	if verified.head, err = r.store.NewSnapshot(record.Position).GetHead(ctx); err != nil {
		return verified, err
	}
	if cached, isCached := r.ReadCachedDigest(ctx, record.Commit); isCached && cached == verified.head.TreeDigest {
		return verified, nil
	}
	_, files, err := r.ListTreeDifferences(ctx, r.emptyTree, record.Commit)
	if err != nil {
		return verified, err
	}
	digest, err := r.ComputeDigest(ctx, files)
	if err != nil {
		return verified, err
	}
	if digest != verified.head.TreeDigest {
		return verified, fmt.Errorf("tag %s names position %d, which does not have that commit's tree; %s",
			record.FormatTagName(), record.Position, lineageRemedy)
	}
	r.CacheDigest(ctx, record.Commit, digest)
	return verified, nil
}
