package backups

import (
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// Clients repeat a read that is unavailable until their timeout, although only an operator can bring the object back.
func TestKnownIssueReadOfALostObjectWaitsForItsTimeout(t *testing.T) {
	t.Parallel()
	f, _, _ := loseOnlyCopy(t)
	output := f.runFailingCommand("cat", "lost", "--timeout", "5s")
	knownissue.ExpectFailure(t, !strings.Contains(output, "unavailable"), "the read fails with a code that clients do not retry", output)
}
