package revert

import (
	"cmp"
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/linediff"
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
	err := runInParallel(ctx, reverted, func(ctx context.Context, file *File) (err error) {
		file.records, err = p.listEffectiveRecords(ctx, file)
		return err
	})
	reapplied := slices.DeleteFunc(reverted, func(file *File) bool { return len(file.records) == recordCounts[file] })
	for _, file := range reapplied {
		file.isPartlyReapplied = len(reapplied) < len(recordCounts)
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

// listEffectiveRecords returns the records of file, without the reverts of selected edits that have been undone.
func (p *Plan) listEffectiveRecords(ctx context.Context, file *File) (effective []record, _ error) {
	for index, earlier := range file.records {
		isInScope := func(selected edit) bool {
			return earlier.undone.containsChange(p.selection.scope.agent, selected.position)
		}
		isUndone := false
		if slices.ContainsFunc(p.selection.edits[file.Path], isInScope) {
			var err error
			if isUndone, err = p.isRecordUndone(ctx, file, earlier, file.records[:index+1]); err != nil {
				return nil, err
			}
		}
		if !isUndone {
			effective = append(effective, earlier)
		}
	}
	return effective, nil
}

// isRecordUndone reports whether a change that is neither a revert nor selected has undone an edit of earlier.
// records are earlier and the newer ones, newest first.
func (p *Plan) isRecordUndone(ctx context.Context, file *File, earlier record, records []record) (bool, error) {
	intervalEnd := file.current
	for _, intervalStart := range records {
		if !intervalEnd.equals(&intervalStart.after) {
			wasUndone, startErr := p.hasInverseEdit(ctx, earlier, intervalStart.after)
			isUndone, endErr := p.hasInverseEdit(ctx, earlier, intervalEnd)
			if err := cmp.Or(startErr, endErr); err != nil {
				return false, err
			}
			if isUndone && !wasUndone {
				// The steps take back what a selected change has undone.
				result, _, err := p.merger.applySteps(ctx, file.current, file.steps)
				if err != nil {
					return false, err
				}
				return p.hasInverseEdit(ctx, earlier, result)
			}
		}
		intervalEnd = intervalStart.before
	}
	return false, nil
}

// hasInverseEdit reports whether the edits from earlier.after to later include one of those from earlier.after to earlier.before.
func (p *Plan) hasInverseEdit(ctx context.Context, earlier record, later version) (bool, error) {
	before, after := earlier.before, earlier.after
	switch {
	case later.equals(&after):
		return false, nil
	case later.Mode == before.Mode && (later.Mode != after.Mode || later.SHA256 == before.SHA256):
		return true, nil
	case !later.isRegular() || !before.isRegular() || !after.isRegular():
		return false, nil
	}
	var contents [][]byte
	for loaded, err := range loadContents(ctx, p.store, []version{after, later, before}) {
		if isUndecodable(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		contents = append(contents, loaded.content)
	}
	return linediff.MergeAndResolve(contents[0], contents[1], contents[2], linediff.KeepOurs).CommonEditCount > 0, nil
}
