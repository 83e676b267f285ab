package syncs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// A fix may refuse these saves instead, which fails the check of their exit code.

func TestKnownIssueSavePublishesHalfOfAnEditedMove(t *testing.T) {
	for name, target := range map[string]string{"over a withheld file": ".env", "into a newly ignored path": "renamed.log"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := f.createWithheldCheckout(".env\n", tree{"source": "PORT=80\n"}, tree{".env": secret})
			runShell(t, directory, "cp source new && echo HOST=a >>new && mv new source && mv source "+target)
			f.SaveFiles("other", tree{".gitignore": "*.log\n"})
			f.RunIn(directory, 0, "sync")
			require.Equal(t, ".gitignore\nsource\n", f.Run("ls"))
			warning := f.RunIn(directory, 0, "save").Stderr
			paths := f.Run("ls")
			knownissue.ExpectFailure(t, paths != ".gitignore\n", "the store has the move's source or its target", paths)
			require.Contains(t, warning, target)
		})
	}
}

func TestKnownIssueSavePublishesUnrecognizedWithheldContent(t *testing.T) {
	for name, test := range map[string]struct{ script, path string }{
		"copied over a tracked file": {"cp .env tracked", "tracked"},
		"mostly rewritten":           {"sed s/old/new/ .env >settings && rm .env", "settings"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := f.createWithheldCheckout(".env\n", tree{"tracked": "1"}, tree{".env": secret + "HOST=old\nUSER=old\nNAME=old\nZONE=old\n"})
			require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
			runShell(t, directory, test.script)
			f.RunIn(directory, 0, "save")
			isPublished := strings.Contains(f.Run("ls"), test.path) && strings.Contains(f.Run("cat", test.path), secret)
			knownissue.ExpectFailure(t, !isPublished, "no stored file has the withheld line", test.path)
		})
	}
}

func TestKnownIssueSavePublishesAnUnsampledLineOfAnAbsentFile(t *testing.T) {
	f := startFixture(t)
	directory := createCheckoutWithAbsentFile(t, f, secret+formatNumberedLines("override", 20))
	runShell(t, directory, "sed /override/d .cutlog/local.conf >staging.conf")
	f.RunIn(directory, 0, "save")
	paths := f.Run("ls")
	knownissue.ExpectFailure(t, !strings.Contains(paths, "staging.conf"), "no stored file has the withheld line", paths)
}

func TestKnownIssueDeletedWithheldCopyRefusesAnEditedMove(t *testing.T) {
	f, source := startFixture(t), formatNumberedLines("setting", 30)
	directory := f.createWithheldCheckout("/build/\n", tree{"src/m.py": source}, tree{"build/m.py": source + "# built\n"})
	runShell(t, directory, "rm -r build")
	f.RunIn(directory, 0, "changes")
	runShell(t, directory, "mv src lib; echo import os >>lib/m.py")
	changes := f.RunIn(directory, 0, "changes").Stdout
	knownissue.ExpectFailure(t, strings.Contains(changes, "lib/m.py"), "the move's target is an ordinary new file", changes)
	refusal := f.RunIn(directory, 1, "save").Stderr
	require.Contains(t, refusal, `absent withheld paths ["build"]`)
	arguments, _ := findAdvisedCommands(t, refusal)
	f.RunIn(directory, 0, arguments...)
	require.Equal(t, ".gitignore\nlib/m.py\n", f.Run("ls"))
}
