package retention

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestSearchOfArchivedAndExpiredPositions(t *testing.T) {
	f := startFixture(t)
	var version uint64
	const versionCount = 5
	for index := range versionCount { // all but the first are deltas
		version = f.putFile("file", fmt.Appendf(nil, "%x\nneedle %d\n", generateBytes(0, 2000), index+1), version)
	}
	requireMatches := func(first uint64) {
		for position := first; position <= versionCount; position++ {
			require.Equal(t, fmt.Sprintf("file:2:needle %d\n", position), f.runCommand(0, "grep needle --timeout 2m --at %d", position))
		}
	}
	f.Run("backup")
	f.wipeRecomputableNodes()
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Kill()
	}
	requireMatches(1)
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Start()
	}
	f.WaitUntilHealthy()
	f.Run("gc", "--before", "4", "--force")
	requireMatches(4)
	require.Contains(t, f.runCommand(2, "grep absent --at 2"), "position_expired")
	require.Contains(t, f.sendRequest(http.StatusGone, "GET", "/v1/search?pattern=needle&at=3", ""), "position_expired")
}

func TestSearchReportsARedactedVersionThatItHadIndexed(t *testing.T) {
	f := startFixture(t)
	f.putFile("other", []byte("hunter2\n"), 0)
	f.runCommand(0, "grep hunter2")
	leaked := f.putFile("config", []byte("password=hunter2\n"), 0)
	require.Equal(t, "config\nother\n", f.runCommand(0, "grep -l hunter2"))
	f.putFile("config", []byte("password=\n"), leaked)
	f.runCommand(0, "redact config --from %d --to %[1]d --force", leaked)
	require.Contains(t, f.runCommand(2, "grep absentIdentifier --at %d", leaked), "content_redacted")
	output := f.runCommand(2, "grep hunter2 --at %d", leaked)
	require.Contains(t, output, "other:1:hunter2\n")
	require.NotContains(t, output, "password")
	require.Equal(t, "other\n", f.runCommand(0, "grep -l hunter2"))
}
