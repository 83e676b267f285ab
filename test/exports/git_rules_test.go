package exports

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSavesThatGitRefusesAreRefused(t *testing.T) {
	f, ctx := campaigntest.StartFixture(t), testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "go")
	require.NoError(t, err)
	f.SendToGateway(http.MethodPost, "/v1/agents/http/open", "")
	for path, description := range (tree{
		"module": "submodule:not hex", "gitmod~1": "symlink:a", ".gitmodules/x": "1", "GIT~1/config": "1", "link": "symlink:",
		".gitmodules": "[submodule \"a\"]\nurl = -u\n", ".gitattributes": strings.Repeat("x", 2048),
	}) {
		mode, content := campaigntest.ParseDescription(description)
		operation := client.Put(path, []byte(content), client.BaseVersion(0)).WithMode(mode)
		_, err := agent.Save(ctx, client.Change{Files: []client.Operation{operation}})
		require.ErrorIs(t, err, client.ErrInvalidArgument, path)

		file, err := json.Marshal(map[string]any{"op": "put", "path": path, "base_version": 0, "mode": mode, "content": content})
		require.NoError(t, err)
		status, body := f.SendToGateway(http.MethodPut, "/v1/agents/http/changes/1", `{"epoch":1,"files":[`+string(file)+`]}`)
		require.Equal(t, http.StatusBadRequest, status)
		require.Regexp(t, `git|content must be`, body)
	}
	checkout := f.CreateCheckout()
	campaigntest.EditFiles(t, checkout, tree{"a": "1", ".gitmodules": "[unclosed"})
	require.Contains(t, f.RunIn(checkout, 1, "import", ".").Stderr, "nothing was imported")
	require.Contains(t, f.RunIn(checkout, 1, "save").Stderr, `".gitmodules": line 1`)
	require.Zero(t, f.GetHead())
	campaigntest.EditFiles(t, checkout, tree{".gitmodules": absent})
	f.RunIn(checkout, 0, "save")
}

func TestFilesAboutWhichGitOnlyWarnsAreImported(t *testing.T) {
	f, repository := campaigntest.StartFixture(t), gittest.InitRepository(t)
	campaigntest.CommitFiles(t, repository, tree{
		"template/.gitmodules": "{% for module in modules %}\n", "c/.gitmodules": "[submodule \"a\"]\nupdate = {{ update }}\n{{",
		"a/.gitattributes": "\x00" + strings.Repeat("x", 2048), "b/.gitattributes": "symlink:x", "b/.gitignore": "symlink:x",
	})
	gittest.RunGit(t, repository, "-c", "transfer.fsckObjects=true", "clone", "--quiet", "--no-local", ".", t.TempDir())
	f.Run("import", repository)
	f.RequireRoundTrip(repository)
}

func TestExportOmitsStoredFilesThatGitRefuses(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	campaigntest.CommitFiles(t, f.Repository, tree{"link": "symlink:a", "module": submodule})
	f.RunCommand(0, "import .")
	f.SaveWithoutGitRules(save.File{Path: "link", BaseVersion: 1}, save.File{Path: "module", BaseVersion: 1, Content: []byte("not hex")})
	blobID := gittest.RunGitWithInput(t, f.Repository, "new", "hash-object", "--stdin")
	f.SaveFiles("agent", tree{
		"a": "new", "blob": "submodule:" + blobID, "sha256": "submodule:" + strings.Repeat("ab", 32),
		strings.Repeat(strings.Repeat("d", 127)+"/", 31) + strings.Repeat("f", 128): "1",
	})
	requireExport := func(omissionCount int, expected tree) {
		t.Helper()
		require.Contains(t, f.RunCommand(1, "export . --branch night"), "would lack the stored versions")
		warnings := f.RunCommand(0, "export . --branch night --skip-unexportable")
		require.Equal(t, omissionCount, strings.Count(warnings, "omitted"), warnings)
		f.RunGit("fsck", "--strict")
		clone := t.TempDir()
		f.RunGit("clone", "--quiet", "--branch", "night", ".", clone)
		require.Equal(t, campaigntest.WriteGitTree(t, clone, expected), campaigntest.GetTreeID(t, f.Repository, "night"))
	}
	requireExport(5, tree{"a": "new", "link": "symlink:a", "module": submodule})
	requireExport(5, tree{"a": "new", "link": "symlink:a", "module": submodule})
	f.SaveFiles("agent", tree{"link": "symlink:b", "module": absent, "sha256": absent, "blob": "file"})
	requireExport(1, tree{"a": "new", "link": "symlink:b", "blob": "file"})
}
