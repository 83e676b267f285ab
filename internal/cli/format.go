package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
)

var quoteText = change.QuoteText

// formatConflict describes one cause of a lost change, on one line.
func formatConflict(conflict change.Conflict) string {
	text := conflict.Reason.String()
	if conflict.Path != "" {
		text = quoteText(conflict.Path) + ": " + text
	}
	if conflict.Position != 0 {
		text += fmt.Sprintf(", by agent %s at position %d", conflict.Agent, conflict.Position)
	}
	return text
}

// formatChange describes a change: a summary line, then its indented message,
// operations and conflicts.
func formatChange(published *change.Published) string {
	text := fmt.Appendf(nil, "%d %s %s #%d %s\n", published.Position, published.Status, published.Agent,
		published.Sequence, published.GetTime().Format(time.RFC3339))
	for line := range strings.Lines(published.Message) {
		text = fmt.Appendf(text, "    %s\n", quoteText(strings.TrimSuffix(line, "\n")))
	}
	for index := range published.Operations {
		operation := &published.Operations[index]
		text = fmt.Appendf(text, "  %s %s\n", operation.Kind, quoteText(operation.Path))
	}
	for _, conflict := range published.Conflicts {
		text = fmt.Appendf(text, "  conflict %s\n", formatConflict(conflict))
	}
	return string(text)
}
