package resolver

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

// An instance that stayed reachable would report the age of its last uncut tail for ever, and keep every file's state in memory.
func TestNothingWatchesAStoppedInstance(t *testing.T) {
	f := newArchiveFixture(t, store.Options{FS: vfs.NewMem(), Directory: "resolver"}, 1)
	owner, stopped := f.service, weak.Make(f.instance)
	f.stopStore()
	f.instance, f.stopStore = nil, func() {}
	require.Eventually(t, func() bool {
		runtime.GC()
		return stopped.Value() == nil
	}, 20*time.Second, 10*time.Millisecond)
	runtime.KeepAlive(owner)
}
