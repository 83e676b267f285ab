package revert

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// possibleMove is the paths between which content may have moved with edits, which the history does not record.
// If one of causes is left out, so are all dependents.
type possibleMove struct {
	causes, dependents []string
	// spansChanges means that dependents is a prefix of one list of created files, in the order of their creation.
	spansChanges bool
}

// changedPaths classifies the paths of one change, without those that an exact move or a copy explains.
type changedPaths struct {
	created, deleted []summarizedEdit
	// Of the files that exist before and after, rewritten lost some text, and extended got new lines.
	rewritten, extended []summarizedEdit
	// shortened lost lines that nothing replaced, and vacated lost most of their content that way. Both include deleted files.
	shortened, vacated []summarizedEdit
	// lineSources lost a line, even if another replaced it. They include deleted files.
	lineSources []summarizedEdit
	// lineTargets gained a line. They include created files and copies.
	lineTargets []summarizedEdit
}

// listPossibleMoves relates the paths from which a change removed content to those that may have received it.
func (p *Plan) listPossibleMoves(
	ctx context.Context, store *client.Client, moves exactMoves, hasLostText map[string]bool,
) (possibleMoves []possibleMove, _ error) {
	summaries, err := p.summarizeEdits(ctx, store)
	if err != nil {
		return nil, err
	}
	changes := p.classifyEdits(moves, hasLostText, summaries)
	for _, paths := range changes {
		created, deleted := listEditedPaths(paths.created), listEditedPaths(paths.deleted)
		possibleMoves = append(possibleMoves,
			possibleMove{causes: slices.Concat(deleted, listEditedPaths(paths.rewritten)), dependents: created},
			possibleMove{causes: created, dependents: deleted},
			possibleMove{causes: listEditedPaths(paths.shortened), dependents: mergeLostText(paths.shortened).selectTargets(paths.extended)})
		possibleMoves = append(possibleMoves, listLineMoves(paths.lineSources, paths.extended)...)
		// Restoring the source of a line while its target stays would duplicate it.
		for _, move := range listLineMoves(paths.lineSources, paths.lineTargets) {
			possibleMoves = append(possibleMoves, possibleMove{causes: move.dependents, dependents: move.causes})
		}
	}
	return slices.DeleteFunc(append(possibleMoves, p.listMovesBetweenChanges(changes)...),
		func(move possibleMove) bool { return len(move.causes) == 0 || len(move.dependents) == 0 }), nil
}

type contentKey struct {
	position uint64
	hash     client.Hash
}

// listRewrittenContents maps what each change wrote over an existing file to whether such a file is left out, and so keeps it.
func (p *Plan) listRewrittenContents() map[contentKey]bool {
	isKept, isLeftOut := map[contentKey]bool{}, map[string]bool{}
	for _, edit := range p.LaterEdits {
		isLeftOut[edit.Current.Path] = true
	}
	for path, file := range p.files {
		for _, edit := range file.edits {
			if key := (contentKey{edit.position, edit.after.SHA256}); edit.before.Version != 0 && edit.after.Size > 0 {
				isKept[key] = isKept[key] || isLeftOut[path]
			}
		}
	}
	return isKept
}

// classifyEdits returns the paths of each reverted change, oldest first.
func (p *Plan) classifyEdits(moves exactMoves, hasLostText map[string]bool, summaries map[versionKey]editSummary) (sorted []changedPaths) {
	changes, isKept := map[uint64]changedPaths{}, p.listRewrittenContents()
	for _, path := range slices.Sorted(maps.Keys(p.files)) {
		file := p.files[path]
		isRestored := isSameFile(file.Current, file.Previous) && file.Previous.Version != 0 && !file.hasForeignBase()
		for _, edit := range file.edits {
			paths, summary, isDeleted := changes[edit.position], summaries[versionKey{path, edit.position}], edit.after.Version == 0
			appendIf := func(list *[]summarizedEdit, condition bool) {
				if condition {
					*list = append(*list, summarizedEdit{summary, path})
				}
			}
			if hasKeptCopy, isCopy := isKept[contentKey{edit.position, edit.after.SHA256}]; !moves.isTarget(edit.after) {
				appendIf(&paths.created, edit.before.Version == 0 && !isCopy)
				appendIf(&paths.extended, edit.before.Version != 0 && summary.addsLines && !hasKeptCopy)
				appendIf(&paths.lineTargets, len(summary.gainedLines) > 0)
			}
			if edit.before.Version != 0 && !moves.isSource(edit.before) && !isRestored {
				isShortened := summary.removesLines && len(summary.lostWords) > 0
				appendIf(&paths.deleted, isDeleted)
				appendIf(&paths.rewritten, !isDeleted && hasLostText[path])
				appendIf(&paths.lineSources, len(summary.lostLines) > 0)
				appendIf(&paths.shortened, isShortened)
				appendIf(&paths.vacated, isShortened && edit.halvesFile())
			}
			changes[edit.position] = paths
		}
	}
	for _, position := range slices.Sorted(maps.Keys(changes)) {
		sorted = append(sorted, changes[position])
	}
	return sorted
}

// listMovesBetweenChanges relates a vacated path that no group and no creation in its own change explains to the files with its words
// that were created before. If its change extended no file either, it is also related to those that were created later.
func (p *Plan) listMovesBetweenChanges(changes []changedPaths) (possibleMoves []possibleMove) {
	isGrouped := map[string]bool{}
	for path, parent := range p.groups {
		isGrouped[path], isGrouped[parent] = true, true
	}
	sources := make([][]summarizedEdit, len(changes))
	for index, paths := range changes {
		if len(paths.created) == 0 {
			sources[index] = slices.DeleteFunc(paths.vacated, func(edit summarizedEdit) bool { return isGrouped[edit.path] })
		}
	}
	lost, createdCounts := mergeLostText(slices.Concat(sources...)), make([]int, len(changes))
	var created []string
	for index, paths := range changes {
		created = append(created, lost.selectTargets(paths.created)...)
		createdCounts[index] = len(created)
	}
	for index, paths := range changes {
		move := possibleMove{listEditedPaths(sources[index]), created, true}
		if len(paths.extended) > 0 {
			move.dependents = created[:createdCounts[index]]
		}
		possibleMoves = append(possibleMoves, move)
	}
	return possibleMoves
}

// joinPossibleMoves keeps each possible move of one change in one change of a divided revert.
func (p *Plan) joinPossibleMoves() {
	for _, move := range p.possibleMoves {
		if move.spansChanges {
			continue
		}
		for _, path := range slices.Concat(move.causes, move.dependents) {
			p.groups.joinPaths(path, move.causes[0])
		}
	}
}
