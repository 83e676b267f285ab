package budgets

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoredStatusListsAnUndecodableFileUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	for verifierIndex := range 2 {
		t.Run(fmt.Sprint("verifier ", verifierIndex), func(t *testing.T) { testRestoreOfOneVerdict(t, verifierIndex) })
	}
}

func testRestoreOfOneVerdict(t *testing.T, verifierIndex int) {
	t.Parallel()
	c, garbage := testcluster.Start(t), content.Part{Encoding: change.EncodingZstd, Data: generateContent(2)[:20]}
	version := c.SaveStored("broken", testcluster.NewStoredPut("file", 0, generateContent(1), garbage))
	waitForProblem := func(c *testcluster.Cluster, indexerCount int) {
		c.WaitForStatus(func(status *cluster.Status) error {
			if count := strings.Count(fmt.Sprint(status.Nodes), `"file" that agent broken saved`); count != indexerCount {
				return fmt.Errorf("%d indexers list the file, expected %d: %q", count, indexerCount, status.Problems)
			}
			return nil
		})
	}
	// A new view makes every indexer fetch the sequencers' list within a second, which would hide a lost verdict.
	c.WaitUntilHealthy()
	time.Sleep(3 * time.Second)
	// A read ends at the first verdict, and cancels the other indexer's verification. Either may write the checkpoint.
	dialer, request := c.Connect(""), &protocol.VerifyContent{Path: "file", Version: version}
	indexer := dialer.Views.Get().ListNodes(cluster.Indexer)[verifierIndex]
	testcluster.WaitUntil(t, func() error {
		_, err := transport.CallNode(testcluster.NewContext(t), dialer, indexer, protocol.VerifyContentCall, request)
		if !errors.Is(err, client.ErrUndecodableContent) {
			return fmt.Errorf("indexer %d returned %w, expected undecodable_content", indexer, err)
		}
		return nil
	})
	c.Run("tag", "changed") // a backup needs no new checkpoint if nothing has changed since one began
	c.Run("backup")
	c.Stop()

	restored := testcluster.Restore(t, c.GetArchiveURL())
	waitForProblem(restored, 2)
	require.Zero(t, restored.Invoke(testcluster.Invocation{Arguments: []string{"put", "file", "--force"}, Stdin: "new"}).ExitCode)
	restored.Run("backup")
	waitForProblem(restored, 0)
}
