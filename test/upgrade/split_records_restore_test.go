package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// restoreCopy replaces the directory of a stopped member with a copy, and declares the restore.
func restoreCopy(t *testing.T, member *testcluster.Node) {
	member.RestoreDisk(member.CopyDisk())
	file, err := os.OpenFile(filepath.Join(member.DataDirectory, "node.witness"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = file.WriteString("\n")
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestRestoreKeepsThePublishedOutcomesOfASplitRecord(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c)) // only the resolvers then have the published record
	stopCluster := c.Stop
	for range 2 {
		previousHistoryID := c.Connect(c.Token).Views.Get().HistoryID
		stopCluster()
		stopCluster = c.KillAll
		for _, member := range c.Nodes {
			restoreCopy(t, member)
		}
		for _, member := range c.Nodes {
			member.Start()
		}
		for _, member := range c.Nodes {
			waitUntilReady(t, member)
		}
		require.NotEqual(t, previousHistoryID, c.Connect(c.Token).Views.Get().HistoryID)
		require.Equal(t, published, readHead(t, c))
		for _, member := range listDerivedNodes(c) {
			testcluster.WaitUntil(t, func() error {
				if _, err := os.Stat(filepath.Join(member.DataDirectory, node.RetainedHistoryDirectory)); !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("%s has not deleted its retained history", member.Name)
				}
				return nil
			})
		}
	}
}

func TestKnownIssueRestoreWithoutOneResolversCopyChangesASplitOutcome(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c))
	c.Stop()
	for _, member := range c.Nodes {
		restoreCopy(t, member)
	}
	derivedNodes := listDerivedNodes(c)
	lateHolder := derivedNodes[len(derivedNodes)-1]
	for _, member := range derivedNodes[:len(derivedNodes)-1] {
		member.Wipe()
	}
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(member *testcluster.Node) bool { return member == lateHolder })
	for _, member := range running {
		member.Start()
	}
	for _, member := range running {
		waitUntilReady(t, member)
	}
	restored := readHead(t, c)
	position, _, _ := strings.Cut(published, "history_hash")
	require.Contains(t, restored, position)
	knownissue.ExpectFailure(t, restored == published, "the restore serves only the published history", restored)
}
