package revert

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
)

// verifySkippedEdits sets the steps of files again, with each edit that a record names as undone and that the content still has.
func (p *Plan) verifySkippedEdits(ctx context.Context, files []*File) error {
	// A file that the same revert saved last needs no read.
	files = slices.DeleteFunc(slices.Clone(files), func(file *File) bool {
		return file.RevertedAt == 0 || file.records[0].undone == p.selection.scope && file.current.equals(&file.records[0].after)
	})
	inverses, targetsByPosition := map[*File][]step{}, map[uint64][]*version{}
	for _, file := range files {
		edits := p.selection.edits[file.Path]
		inverses[file] = make([]step, len(edits))
		for index, selected := range edits {
			inverse := &inverses[file][index]
			inverse.base.Entry, inverse.target.Path = selected.result, file.Path
			targetsByPosition[selected.position-1] = append(targetsByPosition[selected.position-1], &inverse.target)
		}
	}
	if err := p.statVersions(ctx, targetsByPosition); err != nil {
		return err
	}
	err := runInParallel(ctx, files, func(ctx context.Context, file *File) error { return p.findPresentEdits(ctx, file, inverses[file]) })
	if err != nil {
		return err
	}
	// As in dropReappliedRecords, a change that is present in only some of its files may be a move of the restored text.
	isUndoneInAnyFile := map[uint64]bool{}
	for _, file := range p.Files {
		isUndone, _ := p.selection.findUndoneEdits(file)
		maps.Copy(isUndoneInAnyFile, isUndone)
	}
	for _, file := range files {
		for position := range file.isEditPresent {
			file.isPartlyReapplied = file.isPartlyReapplied || isUndoneInAnyFile[position]
		}
	}
	return p.setSteps(ctx, files)
}

// findPresentEdits undoes the selected edits of file one by one, newest first, and sets file.isEditPresent. inverses has a step for each.
func (p *Plan) findPresentEdits(ctx context.Context, file *File, inverses []step) error {
	file.isEditPresent = map[uint64]bool{}
	isUndone, _ := p.selection.findUndoneEdits(file)
	content, effective := file.current, listEffectiveRecords(file.records)
	for index, selected := range slices.Backward(p.selection.edits[file.Path]) {
		inverse := inverses[index]
		inverse.base.Mode = resolveMode(inverse.base.Entry, inverse.target.Mode)
		if isUndone[selected.position] {
			recordIndex := findUndoingRecord(effective, p.selection.scope.agent, selected.position)
			if recordIndex < 0 || file.hasRecordAt(selected.position) {
				continue
			}
			repetition, err := p.findRepetition(ctx, inverse, content, effective[recordIndex].after, index == 0)
			if err != nil {
				return err
			} else if repetition == filemerge.NotRepeated {
				continue
			}
			file.isEditPresent[selected.position] = true
			file.isPartlyReapplied = file.isPartlyReapplied || repetition == filemerge.PartlyRepeated
		}
		var err error
		if content, _, err = p.merger.applySteps(ctx, content, []step{inverse}); err != nil {
			return err
		}
	}
	return nil
}

// findRepetition returns the most that content has of a hunk of the edit that inverse undoes. What reverted, the result of the earlier
// revert, has too does not count: that hunk only cancels an older edit. If isOldest, no such edit is selected, so a whole hunk counts.
func (p *Plan) findRepetition(
	ctx context.Context, inverse step, content, reverted version, isOldest bool,
) (found filemerge.Repetition, _ error) {
	var inputs []filemerge.File
	for loaded, err := range loadContents(ctx, p.store, []version{inverse.target, inverse.base, content, reverted}) {
		input, err := getComparableFile(loaded, err)
		if err != nil {
			return found, err
		}
		inputs = append(inputs, input)
	}
	baseline := filemerge.FindRepeatedEdits(inputs[0], inputs[1], inputs[3])
	for index, repetition := range filemerge.FindRepeatedEdits(inputs[0], inputs[1], inputs[2]) {
		if repetition > baseline[index] || isOldest && repetition == filemerge.Repeated {
			found = max(found, repetition)
		}
	}
	return found, nil
}

// getComparableFile takes a result of loadContents. An unreadable version is compared by its hash, as a binary file.
func getComparableFile(loaded version, err error) (filemerge.File, error) {
	if apierror.IsUnreadable(err) {
		loaded.content, err = append([]byte{0}, loaded.SHA256[:]...), nil
	}
	return loaded.getFile(), err
}
