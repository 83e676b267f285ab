// Package knownissue marks the tests of the known issues in README.md. Their names begin with TestKnownIssue.
package knownissue

import "testing"

// ExpectFailure ends a test that has run its case. It fails t if the behaviour is correct, so that the list stays current.
func ExpectFailure(t testing.TB, isCorrect bool, expected string, actual any) {
	t.Helper()
	if isCorrect {
		t.Fatalf("%s: the bug is gone, so assert that, and remove it from README.md", expected)
	}
	t.Logf("expected failure: expected that %s; got %+v", expected, actual)
}
