package revert

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// ListLocalEdits returns the plan as edits of a checkout. Unless Options.SkipsConflicts is set, those include
// the text files with conflicting lines. Other conflicting files get no edit.
func (p *Plan) ListLocalEdits(ctx context.Context) (edits []checkout.Edit, _ error) {
	files := p.listPendingFiles()
	for result, err := range loadResults(ctx, p.store, files) {
		if err != nil {
			return nil, err
		}
		edits = append(edits, checkout.Edit{Base: files[len(edits)].current.Entry, Mode: result.Mode, Content: result.content})
	}
	for _, file := range p.ListConflicts() {
		if p.options.SkipsConflicts || !slices.Contains([]Reason{ReasonOverlap, ReasonRemoved, ReasonReapplied}, file.Conflict) {
			continue
		}
		edit, err := p.buildConflictingEdit(ctx, file)
		if err != nil {
			return nil, err
		} else if edit != nil {
			edits, file.HasMarkers = append(edits, *edit), edit.HasConflict
		}
	}
	return edits, nil
}

// buildConflictingEdit sets the merge that keeps the current side of each conflict against the one that takes the
// revert's, so the conflicts of several steps do not nest. It returns nil unless both are text.
func (p *Plan) buildConflictingEdit(ctx context.Context, file *File) (*checkout.Edit, error) {
	keeper := p.merger
	keeper.resolution = linediff.KeepOurs
	kept, _, err := keeper.applySteps(ctx, file.current, file.steps)
	if err != nil || !kept.isRegular() {
		return nil, err
	}
	var sides [][]byte
	for side, err := range loadContents(ctx, p.store, []version{kept, file.result}) {
		if apierror.IsUnreadable(err) || linediff.IsBinary(side.content) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		sides = append(sides, side.content)
	}
	return &checkout.Edit{
		Base: file.current.Entry, Mode: kept.Mode, Content: sides[0], HasConflict: kept.SHA256 != file.result.SHA256, OtherContent: sides[1],
	}, nil
}
