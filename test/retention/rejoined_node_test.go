package retention

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The former ID of a rejoined node stays removed, but its directory is that of a member, which the operator must not erase.
func TestRedactionDoesNotNameARejoinedNodeAsRemoved(t *testing.T) {
	const name = "logserver-1"
	f := startFixture(t, "--spare-log-servers", "1", "--replace-after", "3s", "--disk-limit", "4GiB")
	saved := f.saveLeak()
	f.GetNode(name).Stop()
	f.WaitForStatus(func(status *cluster.Status) error {
		if !slices.Contains(status.ReplacedNodes, name) {
			return fmt.Errorf("%s is not replaced: %q", name, status.Problems)
		}
		return nil
	})
	require.Contains(t, f.redactLeak(saved, name), "not purged: "+name+" has left the cluster")

	f.GetNode(name).Start()
	testcluster.WaitUntil(t, func() error {
		if output := f.redactLeak(saved, name); strings.Contains(output, "not purged") {
			return fmt.Errorf("redact printed %q", output)
		}
		return nil
	})
	require.Empty(t, f.decodeSecret(compressibleSecret))
}
