package reverts

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestLogAndWatchSelectByStatusAndAgentPattern(t *testing.T) {
	f, ctx := startFixture(t), testcluster.NewContext(t)
	// Each agent creates its file, and then loses a second creation.
	for _, name := range []string{"team-a", "other", "team-b"} {
		agent, err := f.Store.OpenAgent(ctx, name)
		require.NoError(t, err)
		for range 2 {
			_, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(name, nil, client.Base{})}})
			require.NoError(t, err)
		}
	}
	for commandLine, expected := range map[string][]uint64{
		"log --status applied": {1, 3, 5}, "log --status conflict -n 2": {2, 4}, "log --status conflict --agent other": {4},
		"log --agent team-*": {1, 2, 5, 6}, "log --agent *-[b-z] --status applied": {5}, "log --agent team-? -r -n 3": {6, 5, 2},
		"log --status invalid": nil, "watch --from 1 --agent team-* --status applied -n 2": {1, 5},
	} {
		var positions []uint64
		for line := range strings.Lines(f.RunIn("", 0, strings.Fields(commandLine+" --json")...).Stdout) {
			var printed struct{ Position uint64 }
			require.NoError(t, json.Unmarshal([]byte(line), &printed))
			positions = append(positions, printed.Position)
		}
		require.Equal(t, expected, positions, commandLine)
	}
	require.Contains(t, f.RunIn("", 0, "log", "--agent", "nobody*").Stderr, "no change from position 1 to 6 matches")
	require.Contains(t, f.RunIn("", 2, "log", "--status", "durable").Stderr, "expected applied")
	require.Contains(t, f.RunIn("", 2, "log", "--agent", "team-[").Stderr, "not a valid pattern")
}

func TestDiffCountsLines(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"edited": "a\n-- b\nc", "binary": "\x00", "mode": "1", "type": "1\n", "deleted": "1\n2\n", "same": "1"})
	f.saveFiles("agent", tree{
		"edited": "a\n++ b\n@@ c\n", "binary": "\x00\n+", "mode": "executable:1", "type": "symlink:a", "deleted": absent, "same": "1",
		"new\n": generateLines("line", 80),
	})
	require.Equal(t, ` d/binary  | Bin 1 -> 3 bytes
 d/deleted |  2 -
 d/edited  |  4 +-
 d/mode    |  0
 "d/new\n" | 80 ++++++++++++++++++++++++++++++++++++++++
 d/type    |  2 +-
 6 files changed, 83 insertions(+), 5 deletions(-)
`, f.Run("diff", "1", "--stat"))
	require.Contains(t, f.Run("diff", "1", "--stat", "--json"), `{"path":"d/deleted","added":0,"deleted":2,"binary":false}`+"\n")
	require.Empty(t, f.Run("diff", "2", "--stat"))
}
