package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

var conflictDescriptions = map[checkout.ConflictKind]string{
	checkout.ConflictMarkers:        "edit it to remove the conflict markers",
	checkout.ConflictUnmergeable:    "changed on both sides and not mergeable; your file is kept",
	checkout.ConflictDeletedLocally: "deleted here but changed in the store; it stays deleted",
	checkout.ConflictDeletedInStore: "changed here but deleted in the store; your file is kept",
}

// jsonPathNote is a path in a checkout command's JSON output.
type jsonPathNote struct {
	change.JSONPath
	Kind     checkout.EditKind     `json:"kind,omitempty"`
	Mode     change.Mode           `json:"mode,omitempty"`
	Conflict checkout.ConflictKind `json:"conflict,omitempty"`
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

func newConflictNote(conflict checkout.Conflict) jsonPathNote {
	return jsonPathNote{JSONPath: change.NewJSONPath(conflict.Path), Conflict: conflict.Kind}
}

func newOmissionNote(omission checkout.Omission) jsonPathNote {
	return jsonPathNote{JSONPath: change.NewJSONPath(omission.Path), Reason: omission.Reason}
}

// openCheckout opens the checkout around the working directory. Its recorded servers are the default.
func (f *storeFlags) openCheckout() (*checkout.Checkout, error) {
	local, err := checkout.Open(".")
	if err == nil && len(f.servers) == 0 && os.Getenv("CUTLOG_SERVER") == "" {
		f.servers = local.GetSettings().Servers
	}
	return local, err
}

func warnAboutSkipped(command *cobra.Command, skipped []checkout.Omission) {
	for _, omission := range skipped {
		fmt.Fprintf(command.ErrOrStderr(), "cutlog: skipped %s: %s\n", quoteText(omission.Path), omission.Reason)
	}
}

// newCheckoutConflictError returns nil if there is nothing to resolve.
func newCheckoutConflictError(summary string, conflicts []checkout.Conflict, blocked []checkout.Omission) error {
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
