package syncs

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPutWithoutModeLosesIfTheKeptModeRefusesItsContent(t *testing.T) {
	f, ctx := startFixture(t), testcluster.NewContext(t)
	f.SaveFiles("owner", tree{"link": "symlink:a", "module": submodule, "script": "executable:1"})
	agent, err := f.Store.OpenAgent(ctx, "owner")
	require.NoError(t, err)
	savePut := func(path, content string, base client.Base) client.Receipt {
		receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, []byte(content), base)}})
		require.NoError(t, err)
		return receipt
	}
	commitID := strings.Repeat("cd", 20)
	refusedContents := map[string][]string{"link": {"", "a\x00b", strings.Repeat("t", 4096)}, "module": {"not hex", commitID + "\n"}}
	for path, contents := range refusedContents {
		for _, content := range contents {
			for _, base := range []client.Base{client.BaseVersion(1), client.BaseSequence(1)} {
				conflicts := savePut(path, content, base).Conflicts
				require.Len(t, conflicts, 1)
				require.Equal(t, "mode_mismatch", conflicts[0].Reason.String())
				require.Equal(t, client.Conflict{Path: path, Reason: conflicts[0].Reason, Position: 1, Agent: "owner"}, conflicts[0])
			}
		}
	}
	require.Contains(t, f.RunIn("", exitConflict, "put", "link", "--base-version", "1").Stderr, "link: mode_mismatch")
	f.SendToGateway(http.MethodPost, "/v1/agents/http/open", "")
	_, body := f.SendToGateway(http.MethodPut, "/v1/agents/http/changes/1",
		`{"epoch":1,"files":[{"op":"put","path":"module","base_version":1,"content":"not hex"}]}`)
	require.Contains(t, body, `"reason":"mode_mismatch"`)
	require.Equal(t, client.VersionMismatch, savePut("link", "", client.BaseVersion(2)).Conflicts[0].Reason)

	for path, content := range (tree{"link": "b", "module": commitID, "script": "", "new": ""}) {
		base := client.BaseVersion(1)
		if path == "new" {
			base = client.BaseVersion(0)
		}
		require.Equal(t, client.StatusApplied, savePut(path, content, base).Status, path)
	}
	f.Run("verify")
}
