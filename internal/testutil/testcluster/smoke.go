package testcluster

import (
	"strings"
	"sync"
	"testing"
)

// smokeTests has the names of the top-level tests that called MarkAsSmokeTest.
var smokeTests sync.Map

func getTopLevelName(t testing.TB) string {
	name, _, _ := strings.Cut(t.Name(), "/")
	return name
}

// MarkAsSmokeTest lets t and its subtests start clusters under -short.
func MarkAsSmokeTest(t testing.TB) { smokeTests.Store(getTopLevelName(t), true) }

// SkipUnlessSmokeTest skips t under -short, unless it called MarkAsSmokeTest. Every function that starts a cluster calls it.
func SkipUnlessSmokeTest(t testing.TB) {
	t.Helper()
	if _, isSmokeTest := smokeTests.Load(getTopLevelName(t)); testing.Short() && !isSmokeTest {
		t.Skip("-short starts clusters only for smoke tests")
	}
}
