package revert

import (
	"cmp"
	"context"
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
	p.visitTypeChanges(p.groups.joinPaths)
	sources, targets := p.listEditedVersions()
	hasLostText, err := joinSimilarFiles(ctx, store, sources, targets, p.groups)
	if err != nil {
		return err
	}
	p.possibleMoves, err = p.listPossibleMoves(ctx, store, p.joinExactMoves(), hasLostText)
	return err
}

type versionKey struct {
	path    string
	version uint64
}

// exactMoves is the versions whose content went to another path, and those whose content came from one.
type exactMoves struct {
	sources, targets map[versionKey]bool
}

func (m exactMoves) isSource(entry client.Entry) bool {
	return m.sources[versionKey{entry.Path, entry.Version}]
}

func (m exactMoves) isTarget(entry client.Entry) bool {
	return m.targets[versionKey{entry.Path, entry.Version}]
}

// joinExactMoves joins each path that lost some content with the paths that got it later than that path did.
func (p *Plan) joinExactMoves() exactMoves {
	sources, targets := map[client.Hash][]client.Entry{}, map[client.Hash][]client.Entry{}
	for _, file := range p.files {
		for _, edit := range file.edits {
			// Equal empty files are rarely related, so their moves count as possible ones.
			if edit.before.Size > 0 && edit.before.SHA256 != file.result.SHA256 {
				sources[edit.before.SHA256] = append(sources[edit.before.SHA256], edit.before)
			}
			if edit.after.Size > 0 {
				targets[edit.after.SHA256] = append(targets[edit.after.SHA256], edit.after)
			}
		}
	}
	moves := exactMoves{map[versionKey]bool{}, map[versionKey]bool{}}
	joinMove := func(source, target client.Entry) {
		if source.Version < target.Version && source.Path != target.Path {
			p.groups.joinPaths(source.Path, target.Path)
			moves.sources[versionKey{source.Path, source.Version}], moves.targets[versionKey{target.Path, target.Version}] = true, true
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
	return moves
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

// findCauses maps each group that must be left out to the later edit that causes it.
func (p *Plan) findCauses() map[string]LaterEdit {
	movesByGroup := map[string][]int{}
	for index, move := range p.possibleMoves {
		for _, path := range move.causes {
			group := p.groups.findGroup(path)
			movesByGroup[group] = append(movesByGroup[group], index)
		}
	}
	causes, isVisited := map[string]LaterEdit{}, make([]bool, len(p.possibleMoves))
	var queue []string
	var visitedPrefixLength int
	addCause := func(path string, cause LaterEdit) {
		if group := p.groups.findGroup(path); causes[group].Current.Path == "" {
			causes[group], queue = cause, append(queue, group)
		}
	}
	for _, edit := range slices.Concat(p.LaterEdits, p.unlistedEdits) {
		addCause(edit.Current.Path, edit)
	}
	for ; len(queue) > 0 && !p.isForced; queue = queue[1:] {
		for _, index := range movesByGroup[queue[0]] {
			if !isVisited[index] {
				isVisited[index] = true
				dependents := p.possibleMoves[index].dependents
				if p.possibleMoves[index].spansChanges {
					dependents = dependents[min(visitedPrefixLength, len(dependents)):]
					visitedPrefixLength += len(dependents)
				}
				for _, path := range dependents {
					addCause(path, causes[queue[0]])
				}
			}
		}
	}
	return causes
}

// excludeDependents moves to LaterEdits those of pending that depend on a later edit, and returns the others.
func (p *Plan) excludeDependents(ctx context.Context, store *client.Client, pending []Restoration) ([]Restoration, error) {
	if p.IgnoresDependencies || len(p.LaterEdits)+len(p.unlistedEdits) == 0 || len(pending) == 0 {
		return pending, nil
	}
	if err := p.loadGroups(ctx, store); err != nil {
		return nil, err
	}
	causes := p.findCauses()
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
