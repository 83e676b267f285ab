package campaign

import (
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// A fix may refuse these saves instead, which fails the check of their exit code.

func TestKnownIssueSaveDeletesAMovedSubmodule(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"old/file": "1", "old/library": submodule})
	directory := f.createCheckout()
	runShell(t, directory, "mv old new")
	f.runIn(directory, 0, "save")
	paths := f.Run("ls")
	knownissue.ExpectFailure(t, strings.Contains(paths, "library"), "the store has the submodule at some path", paths)
}

func TestKnownIssueSaveDeletesAFileMovedOutsideThePrefixes(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"api/file": "1", "api/helper": "2"})
	directory := f.createCheckout("--prefix", "api")
	runShell(t, directory, "mkdir shared; mv api/helper shared")
	f.runIn(directory, 0, "save")
	paths := f.Run("ls")
	knownissue.ExpectFailure(t, strings.Contains(paths, "helper"), "the store has the file at some path", paths)
}

func TestKnownIssueSaveBelowAReplacedFileAdvisesASync(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"path": "1"})
	directory := f.createCheckout()
	runShell(t, directory, "rm path; mkdir path; echo 2 >path/new")
	advice := f.runIn(directory, exitConflict, "save", "path/new").Stderr
	knownissue.ExpectFailure(t, !strings.Contains(advice, "cutlog sync"), "the advice is not a sync, which changes nothing", advice)
	f.runIn(directory, 0, "save", "path")
}
