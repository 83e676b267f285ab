// Package clocktest runs tests on a virtual clock.
package clocktest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test on one thread, so t must not be parallel. The race detector
// crashes if two threads fire timers of one bubble at the same time.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
