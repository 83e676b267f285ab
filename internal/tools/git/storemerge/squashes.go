package storemerge

import (
	"cmp"
	"context"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/treemerge"
)

// squash is a commit of upstream, and the position of an export that it may have taken without its trailers.
type squash struct {
	commit   string
	position uint64
}

// squashSearch tells a squash from a commit that only has one of an export's changes.
type squashSearch struct {
	*Bases
	// isWhole caches the results of hasWholeExport.
	isWhole map[squash]bool
}

// hasWholeExport reports whether a merge of an export of position into commit, or into its parent, gives the tree of commit.
func (s squashSearch) hasWholeExport(ctx context.Context, commit string, position uint64) (bool, error) {
	key, m := squash{commit, position}, s.merger
	if isWhole, isKnown := s.isWhole[key]; isKnown {
		return isWhole, nil
	}
	s.isWhole[key] = false
	isCompared := map[string]bool{}
	for _, listed := range s.exports {
		if listed.Position != position || listed.IsRewritten || isCompared[listed.Commit] {
			continue
		}
		isCompared[listed.Commit] = true
		base, exported, loadErr := s.loadExportedTrees(ctx, listed, commit)
		trees, err := m.GetTrees(ctx, commit, commit+"^")
		if err := cmp.Or(loadErr, err); err != nil {
			return false, err
		}
		for _, tree := range trees {
			merged, err := m.MergeTrees(ctx, treemerge.Merge{Base: base, Ours: tree, Theirs: exported})
			if s.isWhole[key] = base != exported && merged.Tree == trees[0] && len(merged.Conflicts) == 0; s.isWhole[key] || err != nil {
				return s.isWhole[key], err
			}
		}
	}
	return false, nil
}

// loadExportedTrees returns the merge base of listed and commit, and the tree of listed. They are equal if that tree is unknown.
func (s squashSearch) loadExportedTrees(ctx context.Context, listed export, commit string) (base, exported string, err error) {
	m, parent, since := s.merger, "", uint64(0)
	for _, earlier := range s.ancestors {
		if earlier.position <= listed.Position && !earlier.hasPrefix {
			// An export also has the agents' edits that earlier merges left in the store.
			if parent == "" || earlier.record.State == protocol.ImportExact {
				since = earlier.position
			}
			parent = earlier.commit
		}
	}
	if listed.hasCommit {
		parent, err = m.FindMergeBase(ctx, commit, listed.Commit)
	}
	if err != nil || parent == "" || !listed.hasCommit && !s.hasTree(listed.Position) {
		return m.EmptyTree, m.EmptyTree, err
	}
	trees, err := m.GetTrees(ctx, parent, map[bool]string{false: parent, true: listed.Commit}[listed.hasCommit])
	if err != nil {
		return "", "", err
	} else if listed.hasCommit {
		return trees[0], trees[1], nil
	}
	foreign, foreignErr := m.findForeignPaths(ctx, trees[0])
	paths := map[string]bool{}
	for difference, err := range m.store.NewSnapshot(s.retention.FindTree(since)).ListDifferences(ctx, listed.Position, "") {
		if err := cmp.Or(foreignErr, err); err != nil {
			return "", "", err
		} else if !foreign.Contains(difference.Path) {
			paths[difference.Path] = true
		}
	}
	exported, err = m.overlayStore(ctx, trees[0], m.store.NewSnapshot(listed.Position), paths)
	return trees[0], exported, err
}
