package exports

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestWriterImportsButCannotChangeImportTags(t *testing.T) {
	t.Parallel()
	cluster, repository := testcluster.Start(t, "--tls", "--sequencers", "1", "--indexers", "1"), gittest.InitRepository(t)
	token := strings.TrimSpace(cluster.Run("token", "create", "--role", "writer", "--agent", "night-*"))
	campaigntest.CommitFiles(t, repository, tree{"a": "1"})
	result := cluster.Invoke(testcluster.Invocation{
		Arguments: []string{"import", repository, "--agent", "night"}, Environment: []string{"CUTLOG_TOKEN=" + token},
	})
	require.Zero(t, result.ExitCode, result.Stderr)

	ctx, dialer, recordName := testcluster.NewContext(t), cluster.Connect(token), "git-"+gittest.RunGit(t, repository, "rev-parse", "HEAD")
	sequencers := control.NewClient(dialer)
	for _, name := range []string{"import", recordName} {
		require.ErrorIs(t, sequencers.PutTag(ctx, name, 0), apierror.PermissionDenied)
		require.ErrorIs(t, sequencers.DeleteTag(ctx, name), apierror.PermissionDenied)
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			response, err := dialer.Do(ctx, cluster.GetNode("gateway-1").GetID(),
				transport.Request{Method: method, Path: "/v1/tags/" + name})
			if err == nil {
				response.Body.Close()
			}
			require.ErrorIs(t, err, apierror.PermissionDenied)
		}
	}
	require.ErrorIs(t, sequencers.PutImportTag(ctx, recordName, 0), apierror.PermissionDenied)
	require.Regexp(t, "^"+recordName+" 1\n"+recordName+"-settled-0 0\n"+recordName+"-started-[0-9a-f]{16} 0\nimport 1\n$", cluster.Run("tag"))
}

// Earlier releases let a writer move or delete the tag of an imported commit.
func TestExportRefusesDamagedLineage(t *testing.T) {
	f, ctx := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), testcluster.NewContext(t)
	sequencers := control.NewClient(f.Connect(""))
	agent, err := f.Store.OpenAgent(ctx, "import-3")
	require.NoError(t, err)
	importWithoutRecord := func(path string) (commit string) {
		commit = f.CommitEdits(tree{path: "1"})
		files := []client.Operation{client.Put(path, []byte("1"), client.BaseVersion(0))}
		_, err := agent.Save(ctx, client.Change{Message: "Import git commit " + commit, Files: files})
		require.NoError(t, err)
		require.Contains(t, f.RunCommand(1, "export . --branch night"), commit+", which is not recorded")
		return commit
	}
	require.NoError(t, sequencers.PutImportTag(ctx, "git-"+importWithoutRecord("a"), 1))
	commit := importWithoutRecord("b")
	f.SaveFiles("agent", tree{"a": "2"})
	require.NoError(t, sequencers.PutImportTag(ctx, "git-"+commit, 3))
	require.Contains(t, f.RunCommand(1, "export . --branch night"), "does not have that commit's tree")
	require.Empty(t, f.RunGit("branch", "--list", "night"))

	f.RunCommand(0, "export . --branch night --parent main")
	f.SaveFiles("agent", tree{"b": "2"})
	f.RunCommand(0, "export . --branch night --parent main")
	require.Equal(t, commit, f.RunGit("rev-parse", "night~2"))
	require.Equal(t, "a\nb", f.RunGit("diff", "--name-only", "main", "night"))
}
