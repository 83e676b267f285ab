package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/worktree"
)

var conflictDescriptions = map[worktree.ConflictKind]string{
	worktree.ConflictMarkers:        "edit it to remove the conflict markers",
	worktree.ConflictUnmergeable:    "changed on both sides and not mergeable; your file is kept",
	worktree.ConflictDeletedLocally: "deleted here but changed in the store; it stays deleted",
	worktree.ConflictDeletedInStore: "changed here but deleted in the store; your file is kept",
}

// jsonPathNote is a path in a checkout command's JSON output.
type jsonPathNote struct {
	change.JSONPath
	Kind     worktree.EditKind     `json:"kind,omitempty"`
	Mode     change.Mode           `json:"mode,omitempty"`
	Conflict worktree.ConflictKind `json:"conflict,omitempty"`
	Reason   string                `json:"reason,omitempty"`
}

// mapSlice never returns nil, so that JSON has an empty array.
func mapSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

func newConflictNote(conflict worktree.Conflict) jsonPathNote {
	return jsonPathNote{JSONPath: change.NewJSONPath(conflict.Path), Conflict: conflict.Kind}
}

func newOmissionNote(omission worktree.Omission) jsonPathNote {
	return jsonPathNote{JSONPath: change.NewJSONPath(omission.Path), Reason: omission.Reason}
}

// openCheckout opens the checkout around the working directory. Its recorded servers are the default.
func (f *storeFlags) openCheckout() (*worktree.Checkout, error) {
	checkout, err := worktree.Open(".")
	if err == nil && len(f.servers) == 0 && os.Getenv("CUTLOG_SERVER") == "" {
		f.servers = checkout.GetSettings().Servers
	}
	return checkout, err
}

func warnAboutSkipped(command *cobra.Command, skipped []worktree.Omission) {
	for _, omission := range skipped {
		fmt.Fprintf(command.ErrOrStderr(), "cutlog: skipped %s: %s\n", quoteText(omission.Path), omission.Reason)
	}
}

// newCheckoutConflictError returns nil if there is nothing to resolve.
func newCheckoutConflictError(summary string, conflicts []worktree.Conflict, blocked []worktree.Omission) error {
	if len(conflicts)+len(blocked) == 0 {
		return nil
	}
	var details strings.Builder
	for _, conflict := range conflicts {
		fmt.Fprintf(&details, "\n  %s: %s", quoteText(conflict.Path), conflictDescriptions[conflict.Kind])
	}
	for _, omission := range blocked {
		fmt.Fprintf(&details, "\n  %s: not written, because %s; close or move any local file that blocks it, and sync again", quoteText(omission.Path), omission.Reason)
	}
	if len(conflicts) > 0 {
		details.WriteString("\n`cutlog save --resolved PATH` saves a path as it is here; `cutlog cat PATH` prints the stored file")
	}
	return fmt.Errorf("%w: %s%s", errConflict, summary, details.String())
}
