package checkpoints

import "github.com/civet-labs/cutlog/internal/model/checkpoint"

// A rebuild can need the history, so lost history files are replaced first, by an attempt that continues the damaged checkpoint.

func (r *rebuilder) recordLostHistory(check *archiveCheck) {
	r.lostHistory = check.lostHistory[:min(len(check.lostHistory), maxRecordedFileCount)]
	r.lostHistoryDescription = check.damage.Description
}

// listAcceptedHistory returns the lost history files that an operator has given up.
func (r *rebuilder) listAcceptedHistory() []checkpoint.File {
	if damage := &r.archiver.State.Damage; !damage.IsPermanent || damage.Description != r.lostHistoryDescription {
		return nil
	}
	return r.lostHistory
}
