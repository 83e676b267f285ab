package revert

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// pathGroups is a union-find over paths. The files of one group are restored together or not at all:
// half of a move would leave its content at neither path, or at both.
type pathGroups map[string]string

func (g pathGroups) findGroup(path string) string {
	for g[path] != "" {
		g[path] = cmp.Or(g[g[path]], g[path])
		path = g[path]
	}
	return path
}

func (g pathGroups) joinPaths(left, right string) {
	if left, right = g.findGroup(left), g.findGroup(right); left != right {
		g[left] = right
	}
}

// loadGroups reads content, so it runs only once a plan has to be divided.
func (p *Plan) loadGroups(ctx context.Context, store *client.Client) error {
	if p.groups != nil {
		return nil
	}
	p.groups = pathGroups{}
	p.joinExactMoves()
	for _, edit := range p.LaterEdits {
		if edit.DependsOn != "" {
			p.groups.joinPaths(edit.Current.Path, edit.DependsOn)
		}
	}
	var deleted, written []client.Entry
	for _, path := range slices.Sorted(maps.Keys(p.files)) {
		switch file := p.files[path]; {
		case isSameFile(file.Previous, file.result):
		case file.result.Version == 0:
			deleted = append(deleted, file.Previous)
		default:
			written = append(written, file.result)
		}
	}
	p.visitTypeChanges(p.groups.joinPaths)
	return joinSimilarFiles(ctx, store, deleted, written, p.groups)
}

// joinExactMoves joins each path that lost some content with the paths that got it later than that path did.
func (p *Plan) joinExactMoves() {
	sources, targets := map[client.Hash][]client.Entry{}, map[client.Hash][]client.Entry{}
	for _, file := range p.files {
		for index, version := range append([]client.Entry{file.Previous}, file.puts...) {
			// Equal empty files are rarely related, and no content is lost with one.
			if version.Size > 0 && version.SHA256 != file.result.SHA256 {
				sources[version.SHA256] = append(sources[version.SHA256], version)
			}
			if index > 0 {
				targets[version.SHA256] = append(targets[version.SHA256], version)
			}
		}
	}
	joinMove := func(source, target client.Entry) {
		if source.Version < target.Version && source.Path != target.Path {
			p.groups.joinPaths(source.Path, target.Path)
		}
	}
	compareVersions := func(left, right client.Entry) int { return cmp.Compare(left.Version, right.Version) }
	for hash, hashSources := range sources {
		if len(targets[hash]) == 0 {
			continue
		}
		// These two connect every possible pair, in linear time.
		firstSource, lastTarget := slices.MinFunc(hashSources, compareVersions), slices.MaxFunc(targets[hash], compareVersions)
		for _, source := range hashSources {
			joinMove(source, lastTarget)
		}
		for _, target := range targets[hash] {
			joinMove(firstSource, target)
		}
	}
}

// visitTypeChanges visits each pair of a creation and a deletion that frees its path, when a file became a directory or the reverse.
func (p *Plan) visitTypeChanges(visit func(path, ancestor string)) {
	for path, file := range p.files {
		for _, ancestor := range listAncestors(path) {
			other := p.files[ancestor]
			if other != nil && (file.isCreation() && other.isDeletion() || file.isDeletion() && other.isCreation()) {
				visit(path, ancestor)
			}
		}
	}
}

// excludeDependents moves to LaterEdits those of pending that share a group with a later edit, and returns the others.
func (p *Plan) excludeDependents(ctx context.Context, store *client.Client, pending []Restoration) ([]Restoration, error) {
	if len(p.LaterEdits) == 0 || len(pending) == 0 {
		return pending, nil
	}
	if err := p.loadGroups(ctx, store); err != nil {
		return nil, err
	}
	causes := map[string]LaterEdit{}
	for _, edit := range slices.Backward(p.LaterEdits) {
		causes[p.groups.findGroup(edit.Current.Path)] = edit
	}
	edits := map[string]LaterEdit{}
	for _, restoration := range pending {
		if cause, isExcluded := causes[p.groups.findGroup(restoration.Current.Path)]; isExcluded {
			edits[restoration.Current.Path] = LaterEdit{Position: cause.Position, Agent: cause.Agent, DependsOn: cause.Current.Path}
		}
	}
	return p.excludePaths(pending, edits), nil
}

// excludePaths moves to LaterEdits those of pending whose path is in edits, and returns the others.
func (p *Plan) excludePaths(pending []Restoration, edits map[string]LaterEdit) []Restoration {
	isExcluded := func(restoration Restoration) bool { _, isListed := edits[restoration.Current.Path]; return isListed }
	for _, restoration := range pending {
		if edit := edits[restoration.Current.Path]; isExcluded(restoration) {
			edit.Restoration = restoration
			p.LaterEdits = append(p.LaterEdits, edit)
		}
	}
	p.Restorations = slices.DeleteFunc(p.Restorations, isExcluded)
	return slices.DeleteFunc(pending, isExcluded)
}

// excludeConflicts moves to LaterEdits those of pending that have a conflict or depend on a later edit, and returns the others.
func (p *Plan) excludeConflicts(ctx context.Context, store *client.Client, pending []Restoration, conflicts []client.Conflict,
) ([]Restoration, error) {
	edits := map[string]LaterEdit{}
	for _, conflict := range conflicts {
		edits[conflict.Path] = LaterEdit{Position: conflict.Position, Agent: conflict.Agent}
	}
	return p.excludeDependents(ctx, store, p.excludePaths(pending, edits))
}
