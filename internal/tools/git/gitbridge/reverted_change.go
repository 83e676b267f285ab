package gitbridge

import (
	"bytes"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// fileState is a path's mode and content. An absent file has mode 0.
type fileState struct {
	mode    client.Mode
	content []byte
}

func (s fileState) isText() bool {
	return (s.mode == client.ModeFile || s.mode == client.ModeExecutable) && !linediff.IsBinary(s.content)
}

// revertedChange is the part of an export's change to one path that the store has since reverted to the export's base.
// A later export from that base has no difference there, so git's merge keeps the change.
type revertedChange struct {
	exported fileState
	// hasExistence is set for a creation or a deletion, and hasContent for content that git does not merge by lines.
	hasExistence, hasMode, hasContent bool
	edits                             linediff.EditSet
}

func findRevertedChange(base, exported, current fileState) revertedChange {
	reverted, hasBaseContent := revertedChange{exported: exported}, bytes.Equal(base.content, current.content)
	if base.mode == 0 || exported.mode == 0 || current.mode == 0 {
		reverted.hasExistence = base.mode == current.mode && base.mode != exported.mode && hasBaseContent
		return reverted
	}
	reverted.hasMode = base.mode == current.mode && base.mode != exported.mode
	if base.isText() && exported.isText() && current.isText() {
		reverted.edits = linediff.FindMissingEdits(base.content, exported.content, current.content)
	} else {
		reverted.hasContent = hasBaseContent && !bytes.Equal(base.content, exported.content)
	}
	return reverted
}

// selectContained returns the part of c that state has.
func (c revertedChange) selectContained(state fileState) revertedChange {
	c.hasExistence = c.hasExistence && (state.mode == 0) == (c.exported.mode == 0)
	c.hasMode = c.hasMode && state.mode == c.exported.mode
	c.hasContent = c.hasContent && state.mode != 0 && bytes.Equal(state.content, c.exported.content)
	if state.mode == 0 {
		c.edits = linediff.EditSet{}
	}
	c.edits = c.edits.SelectContained(state.content)
	return c
}

func (c revertedChange) isEmpty() bool {
	return !c.hasExistence && !c.hasMode && !c.hasContent && c.edits.IsEmpty()
}
