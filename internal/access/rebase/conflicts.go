package rebase

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
)

// maxListedPaths bounds the size of an error.
const maxListedPaths = 100

// The causes of a merge conflict, which follow a path in its message.
const (
	causeDeleted              = "another change deleted it"
	causeReplaced             = "another change deleted or renamed it, and its path has another file"
	causeCollected            = "the changes since its base were collected, so its path may have another file"
	causeUnreadableAttributes = "a .gitattributes file above it does not decode, or was lost or redacted"
	causeUnknownBase          = "its base is not a stored version that was applied"
	causeUnmergeable          = "both changes edited it, and it is binary, has the attribute -merge, or is not a regular file"
	causeOverlap              = "both changes edited the same or adjacent lines"
	causeUndecodable          = "one of its versions does not decode, or was lost or redacted"
	causeTooLarge             = "both changes edited it, and the merge exceeds a gateway's memory limit"
)

var mismatchCauses = map[change.Kind]string{
	change.Assert: "its assertion failed",
	change.Delete: "the change deletes it, and another has edited or deleted it",
}

var mergeCauses = map[filemerge.Outcome]string{filemerge.Markers: causeOverlap, filemerge.Unmergeable: causeUnmergeable}

// conflictList collects the operations that cannot be rebased.
type conflictList struct {
	count      int
	paths      []string
	firstCause string
}

// add takes an empty path for a conflict of the whole change.
func (l *conflictList) add(path, cause string) {
	if path != "" && len(l.paths) < maxListedPaths {
		l.paths, cause = append(l.paths, path), fmt.Sprintf("%q: %s", path, cause)
	}
	if l.count++; l.count == 1 {
		l.firstCause = cause
	}
}

func (l *conflictList) toError(receipt change.Receipt) error {
	if l.count == 0 {
		return nil
	}
	err := apierror.New(apierror.MergeConflict, "change %d of agent %s cannot be rebased: %s", receipt.Sequence, receipt.Agent, l.firstCause)
	if err.Paths = l.paths; l.count > 1 {
		err.Message += fmt.Sprintf(" (%d files conflict)", l.count)
	}
	return err
}
