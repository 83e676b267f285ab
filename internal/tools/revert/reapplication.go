package revert

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// dropReappliedRecords removes the records that later changes have undone, and returns the files that had one.
// If other files are still reverted, those changes may instead have moved the restored text, so that is a conflict.
func (p *Plan) dropReappliedRecords(ctx context.Context) ([]*File, error) {
	reverted := p.selectFiles(func(file *File) bool { return file.RevertedAt != 0 })
	if err := p.loadRecordVersions(ctx, reverted); err != nil {
		return nil, err
	}
	recordCounts := map[*File]int{}
	for _, file := range reverted {
		recordCounts[file] = len(file.records)
	}
	err := runInParallel(ctx, reverted, p.dropFileRecords)
	reapplied := slices.DeleteFunc(reverted, func(file *File) bool { return len(file.records) == recordCounts[file] })
	for _, file := range reapplied {
		file.isPartlyReapplied = file.isPartlyReapplied || len(reapplied) < len(recordCounts)
	}
	return reapplied, err
}

// loadRecordVersions sets before and after of the records of files, with two requests for each earlier revert.
func (p *Plan) loadRecordVersions(ctx context.Context, files []*File) error {
	versionsByPosition := map[uint64][]*version{}
	for _, file := range files {
		for index := range file.records {
			earlier := &file.records[index]
			earlier.before.Path, earlier.after.Path = file.Path, file.Path
			versionsByPosition[earlier.position-1] = append(versionsByPosition[earlier.position-1], &earlier.before)
			versionsByPosition[earlier.position] = append(versionsByPosition[earlier.position], &earlier.after)
		}
	}
	return p.statVersions(ctx, versionsByPosition)
}

// dropFileRecords removes those reverts of selected edits from file.records of which a later change has undone a hunk.
func (p *Plan) dropFileRecords(ctx context.Context, file *File) error {
	var remaining []record
	for _, earlier := range file.records {
		repetition := filemerge.NotRepeated
		if slices.ContainsFunc(p.selection.edits[file.Path], func(selected edit) bool {
			return earlier.undone.containsChange(p.selection.scope.agent, selected.position)
		}) {
			var err error
			if repetition, err = p.findReapplication(ctx, file, earlier); err != nil {
				return err
			}
		}
		if repetition == filemerge.NotRepeated {
			remaining = append(remaining, earlier)
		}
		file.isPartlyReapplied = file.isPartlyReapplied || repetition == filemerge.PartlyRepeated
	}
	file.records = remaining
	return nil
}

// findReapplication returns the most that one change has applied again of an edit that earlier undid, whatever became of it later.
// If none has, it adds to file.repeatedTexts.
func (p *Plan) findReapplication(ctx context.Context, file *File, earlier record) (found filemerge.Repetition, _ error) {
	versions, isCounted, err := p.listLaterVersions(ctx, file, earlier)
	if err != nil || len(isCounted) == 0 {
		return found, err
	}
	var inputs []filemerge.File // earlier.after and earlier.before
	var previous []filemerge.Repetition
	var texts, repeatedTexts []removedText
	var previousCounts lineCounts
	for loaded, err := range loadContents(ctx, p.store, slices.Concat([]version{earlier.after, earlier.before, earlier.after}, versions)) {
		input, err := getComparableFile(loaded, err)
		if err != nil {
			return found, err
		}
		if len(inputs) < 2 {
			inputs = append(inputs, input)
			continue
		}
		repetitions := filemerge.FindRepeatedEdits(inputs[0], inputs[1], input)
		counts := countLines(input.Content)
		if previous == nil {
			texts = listRemovedTexts(inputs[1].Content, inputs[0].Content)
		} else {
			for _, text := range texts {
				if isCounted[0] && text.isRepeatedIn(counts) && !text.isRepeatedIn(previousCounts) {
					repeatedTexts = append(repeatedTexts, text)
				}
			}
			for index, repetition := range repetitions {
				if isCounted[0] && repetition > previous[index] {
					found = max(found, repetition)
				}
			}
			isCounted = isCounted[1:]
		}
		previous, previousCounts = repetitions, counts
	}
	if found == filemerge.NotRepeated {
		file.repeatedTexts = append(file.repeatedTexts, repeatedTexts...)
	}
	return found, nil
}

// listLaterVersions returns the versions of file after earlier, through the last one that counts.
// A version counts unless its change is selected, is a revert, or has been reverted.
func (p *Plan) listLaterVersions(ctx context.Context, file *File, earlier record) (versions []version, isCounted []bool, _ error) {
	if file.current.Version == earlier.position || earlier.position == p.tree.Position() {
		return nil, nil, nil
	}
	effective, mode, count := listEffectiveRecords(file.records), earlier.after.Mode, 0
	filter := client.HistoryFilter{From: earlier.position + 1, To: p.tree.Position(), Path: file.Path}
	for published, err := range p.store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, nil, err
		}
		for _, operation := range pathedit.ListEdits(published) {
			if operation.Path != file.Path {
				continue
			}
			entry := pathedit.GetResult(published, operation)
			mode = resolveMode(entry, mode)
			entry.Mode = mode
			counts := !p.selection.scope.containsChange(published.Agent, published.Position) &&
				!file.hasRecordAt(published.Position) &&
				findUndoingRecord(effective, published.Agent, published.Position) < 0
			if versions, isCounted = append(versions, version{Entry: entry}), append(isCounted, counts); counts {
				count = len(versions)
			}
		}
	}
	return versions[:count], isCounted[:count], nil
}
