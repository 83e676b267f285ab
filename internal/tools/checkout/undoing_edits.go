package checkout

import (
	"fmt"
	"strconv"
	"strings"
)

// An edit that undoes a stored change is no edit relative to a base from before that change, and the sync back would redo the change.
// So a sync to an earlier position leaves the base of such a file as it is.
const reasonUndoingEdit = "its unsaved edit undoes part of a later change, and a merge would drop that edit"

// absentAtPrefix starts a value of unalignedBucket, which ends with a position at which the store lacks the path.
const absentAtPrefix = "absent_at "

// getBasePosition returns a position at which path has base, or 0 if it has a conflict, which an equal file resolves.
func (t *transaction) getBasePosition(path []byte, base *record) uint64 {
	if t.Bucket(conflictsBucket).Get(path) != nil {
		return 0
	} else if !base.isAbsent() {
		return base.version
	}
	text, _ := strings.CutPrefix(string(t.Bucket(unalignedBucket).Get(path)), absentAtPrefix)
	position, _ := strconv.ParseUint(text, 10, 64) // 0 for any other value
	return max(position, t.Head.Position)
}

// keepBaseOfUndoingEdit must be called if the target of u contains part of the local edit. It reports whether the base stays.
func (r *syncRun) keepBaseOfUndoingEdit(u *update, isFileUnchanged bool) bool {
	if r.target.Position >= u.basePosition {
		return false
	}
	u.blockReason = reasonUndoingEdit
	if isFileUnchanged {
		u.action = actionKeepUndoingEdit
	}
	return true
}

// markAbsentBase records the position that getBasePosition returns after Head has moved.
func (t *transaction) markAbsentBase(u *update) error {
	return t.Bucket(unalignedBucket).Put([]byte(u.target.Path), fmt.Append([]byte(absentAtPrefix), u.basePosition))
}
