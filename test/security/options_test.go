package security

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func writeTokenFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestEmptyOptionNeverFallsBackToEnvironment(t *testing.T) {
	c := testcluster.Start(t, "--tls")
	requireRefusal := func(arguments ...string) {
		result := c.Invoke(testcluster.Invocation{Arguments: arguments, Directory: t.TempDir()})
		require.NotZero(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, "is empty", arguments)
	}
	for _, command := range [][]string{
		{"head"}, {"status"}, {"token", "create", "--role", "admin"}, {"put", "a"},
		{"checkout", "a"}, {"mcp"}, {"bench", "--duration", "1s"},
	} {
		for _, option := range [][]string{
			{"--token-file", writeTokenFile(t, "")}, {"--token-file", writeTokenFile(t, "\uFEFF \r\n")},
			{"--token-file", ""}, {"--server", ""}, {"--ca-file", ""},
		} {
			requireRefusal(slices.Concat(command, option)...)
		}
	}
	requireRefusal("token", "create", "--role", "admin", "--cluster-dir", "")
	requireRefusal("put", "a", "--agent", "")
	c.Run("head", "--token-file", writeTokenFile(t, "\uFEFF"+c.Token+"\r\n"))

	t.Setenv("CUTLOG_SERVER", strings.Join(c.Servers, ","))
	t.Setenv("CUTLOG_TOKEN", c.Token)
	t.Setenv("CUTLOG_CA_FILE", c.CAFile)
	for _, config := range []client.Config{{Servers: []string{}}, {Servers: []string{""}}, {Token: "\n"}} {
		_, err := client.Dial(testcluster.NewContext(t), config)
		require.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", config)
	}
}

func TestOptionWithoutEffectIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	invoke := func(arguments string) testcluster.Result {
		return testcluster.Invoke(t, testcluster.Invocation{Arguments: strings.Fields(arguments), Directory: directory})
	}
	require.Zero(t, invoke("cluster init prod --host a.example --host b.example --host c.example").ExitCode)
	require.Contains(t,
		invoke("cluster bootstrap --cluster prod/hosts/a.example/cluster.toml --data-dir data --host typo").Stderr, "no node")
	require.Contains(t, invoke("token create --role admin --cluster-dir prod --token-file prod/admin.token").Stderr, "were all set")
}
