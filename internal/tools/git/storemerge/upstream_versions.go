package storemerge

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/filehistory"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// upstreamHistory is the last import and the commits that lead from it to the source, by first parents, oldest first.
type upstreamHistory struct {
	trees []string
	// versions has the attributes of each commit's versions.
	versions []filehistory.Version
	// writes maps a path to its files, by the index of the commit.
	writes map[string]map[int]gitrepo.File
}

func (b *Bases) loadUpstreamHistory(ctx context.Context) (*upstreamHistory, error) {
	m, history := b.merger, &upstreamHistory{writes: map[string]map[int]gitrepo.File{}}
	lastImport := b.findImportAt(lineage.UnboundedPosition)
	var excluded, options []string
	if lastImport.commit != "" {
		excluded, options = []string{lastImport.commit}, []string{"--ancestry-path"}
	} else if len(b.exports) == 0 || len(b.ancestors) == 0 && len(b.lineage.Imports) > 0 {
		return history, nil
	}
	descendants, err := m.ListCommits(ctx, []string{m.source.ID}, excluded, options...)
	if err != nil {
		return nil, err
	}
	parents, isMerged := map[string][]string{}, map[string]bool{}
	for _, commit := range descendants {
		parents[commit.ID] = commit.Parents
	}
	for _, listed := range b.ancestors {
		isMerged[listed.commit] = listed.record.Commit == ""
	}
	var commits []string
	for commit := m.source.ID; ; {
		quoted := b.upstreamExports[commit]
		mergesExport := len(parents[commit]) > 1 && isMerged[parents[commit][1]]
		commits = append(commits, commit)
		history.versions = append(history.versions, filehistory.Version{
			Position: lineage.UnboundedPosition, IsAuthored: len(quoted) == 0 && !mergesExport, Exports: quoted, Commit: commit,
		})
		index := slices.IndexFunc(parents[commit], func(parent string) bool { return parents[parent] != nil || parent == lastImport.commit })
		if index < 0 {
			break
		}
		commit = parents[commit][index]
	}
	slices.Reverse(commits)
	slices.Reverse(history.versions)
	history.versions[0].Position = lastImport.position
	if history.trees, err = m.GetTrees(ctx, commits...); err != nil || len(commits) == 1 {
		return history, err
	}
	return history, m.VisitTreeChanges(ctx, history.trees, func(index int, file gitrepo.File) {
		if history.writes[file.Path] == nil {
			history.writes[file.Path] = map[int]gitrepo.File{}
		}
		history.writes[file.Path][index+1] = file
	})
}

// listSteps returns the versions of the file that has had paths, newest first. initial has the files of the first tree.
func (h *upstreamHistory) listSteps(paths []string, initial map[string]gitrepo.File) (steps []step) {
	existing, isWritten := map[string]gitrepo.File{}, map[int]bool{}
	for _, path := range paths {
		existing[path] = initial[path]
		for index := range h.writes[path] {
			isWritten[0], isWritten[index] = true, true
		}
	}
	for _, index := range slices.Sorted(maps.Keys(isWritten)) {
		for _, path := range paths {
			if file, exists := h.writes[path][index]; exists {
				existing[path] = file
			}
		}
		steps = append(steps, step{Version: h.versions[index], blob: selectFile(existing, paths)})
	}
	slices.Reverse(steps)
	return steps
}

// selectFile returns the first of paths that files has, or the zero file.
func selectFile(files map[string]gitrepo.File, paths []string) gitrepo.File {
	for _, path := range paths {
		if files[path].Mode != 0 {
			return files[path]
		}
	}
	return gitrepo.File{}
}
