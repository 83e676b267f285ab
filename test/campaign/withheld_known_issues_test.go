package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// A fix may refuse these saves instead, which fails the check of their exit code.

func TestKnownIssueSavePublishesHalfOfARewrittenMove(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{"source": "PORT=80\n"}, tree{".env": secret})
	runShell(t, directory, "sed s/80/81/ source >new; mv new source; mv source .env")
	warning := f.runIn(directory, 0, "save").Stderr
	paths := f.Run("ls")
	knownissue.ExpectFailure(t, paths != ".gitignore\n", "the store has the move's source or its target", paths)
	require.Contains(t, warning, ".env")
}

func TestKnownIssueSavePublishesUnrecognizedWithheldContent(t *testing.T) {
	for name, test := range map[string]struct{ script, path string }{
		"copied over a tracked file": {"cp .env tracked", "tracked"},
		"mostly rewritten":           {"sed s/old/new/ .env >settings && rm .env", "settings"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := f.createWithheldCheckout(".env\n", tree{"tracked": "1"}, tree{".env": secret + "HOST=old\nUSER=old\nNAME=old\nZONE=old\n"})
			require.Equal(t, "nothing to save\n", f.runIn(directory, 0, "save").Stdout)
			runShell(t, directory, test.script)
			f.runIn(directory, 0, "save")
			isPublished := strings.Contains(f.Run("ls"), test.path) && strings.Contains(f.Run("cat", test.path), secret)
			knownissue.ExpectFailure(t, !isPublished, "no stored file has the withheld line", test.path)
		})
	}
}
