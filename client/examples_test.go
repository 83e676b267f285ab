package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func captureOutput(t *testing.T, example func()) string {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	stdout := os.Stdout
	os.Stdout = output
	defer func() { os.Stdout = stdout }()
	example()
	printed, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	return string(printed)
}

// The examples need a cluster, so they have no Output comment with which `go test` would run them.
func TestExamples(t *testing.T) {
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	t.Setenv("CUTLOG_SERVER", strings.Join(cluster.Servers, ","))
	put := cluster.Invoke(testcluster.Invocation{Arguments: []string{"put", "src/foo.go", "--agent", "alice"}, Stdin: "package main\n"})
	require.Zero(t, put.ExitCode, put.Stderr)
	for _, step := range []struct {
		example        func()
		expectedOutput string
	}{
		{ExampleSnapshot_ReadTree, "src/foo.go has 13 bytes at position 1\n"},
		{ExampleClient_FollowHistory, "1: change of alice applied\n"},
		{ExampleAgent_Save, "applied at position 2\n"},
		{ExampleAgent_Submit, "sequence 3 applied\n"},
		{ExampleAgent_SaveAt, "generated/a 6\ngenerated/b 7\n"},
		{ExampleAgent_SaveAt, "generated/a 6\ngenerated/b 7\n"},
		{ExampleAgent_Update, "applied at position 8\n"},
	} {
		require.Equal(t, step.expectedOutput, captureOutput(t, step.example))
	}
	require.Equal(t, "CHANGES\ndraft.txt\ngenerated/a\ngenerated/b\nsrc/bar.go\n", cluster.Run("ls"))
	require.Equal(t, "third", cluster.Run("cat", "draft.txt"))
}
