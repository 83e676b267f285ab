package campaign

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	agentCount    = 3
	editsPerAgent = 3
	pollInterval  = 10 * time.Millisecond
	sharedFile    = "internal/model/linediff/diff.go"
)

// copyModule commits this module's internal packages to a new repository.
func copyModule(t *testing.T) string {
	repository, root := gittest.InitRepository(t), testcluster.GetModuleRoot()
	require.NoError(t, os.CopyFS(filepath.Join(repository, "internal"), os.DirFS(filepath.Join(root, "internal"))))
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(root, name))
		require.NoError(t, err)
		gittest.WriteFile(t, repository, name, string(content))
	}
	var slots strings.Builder
	for agent := range agentCount {
		fmt.Fprintf(&slots, "\n// Agent %d has made 0 edits.\n", agent)
	}
	require.NoError(t, rewriteFile(filepath.Join(repository, sharedFile), func(content string) string { return content + slots.String() }))
	gittest.RunGit(t, repository, "add", ".")
	gittest.RunGit(t, repository, "commit", "--quiet", "-m", "Start")
	return repository
}

func rewriteFile(path string, edit func(string) string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(edit(string(content))), 0o666)
}

// runAgent adds functions that call each other, and edits a file that all agents share.
func runAgent(ctx context.Context, environment []string, binary, directory string, agent int) error {
	for edit := range editsPerAgent {
		source := fmt.Sprintf("package linediff\n\nfunc getValue%dx%d() int { return getValue%[1]dx%d() }\n", agent, edit, max(edit-1, 0))
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("internal/model/linediff/agent%dx%d.go", agent, edit)),
			[]byte(source), 0o666); err != nil {
			return err
		}
		err := rewriteFile(filepath.Join(directory, sharedFile), func(content string) string {
			return strings.Replace(content, fmt.Sprintf("Agent %d has made %d", agent, edit), fmt.Sprintf("Agent %d has made %d", agent, edit+1), 1)
		})
		if err != nil {
			return err
		}
		saveContext, cancel := context.WithTimeout(ctx, testcluster.Timeout)
		command := exec.CommandContext(saveContext, "sh", "-c", `until "$0" save; do [ $? = 3 ] && "$0" sync || exit 1; done`, binary)
		command.Dir, command.Env = directory, environment
		output, err := command.CombinedOutput()
		cancel()
		if err != nil {
			return fmt.Errorf("agent %d: %w: %s", agent, err, output)
		}
	}
	return nil
}

func TestAgentsEditAGoModuleWhileABuildFollows(t *testing.T) {
	f, repository := campaigntest.StartFixture(t), copyModule(t)
	f.Run("import", repository)
	f.RequireRoundTrip(repository)
	build, position := f.CreateCheckout(), f.GetHead()

	agents, ctx := errgroup.WithContext(t.Context())
	for agent := range agentCount {
		directory, binary := f.CreateCheckout(), testcluster.GetBinary(t)
		agents.Go(func() error {
			return runAgent(ctx, append(append(os.Environ(), "CUTLOG_AGENT="), f.GetEnvironment()...), binary, directory, agent)
		})
	}
	finished := make(chan error, 1)
	go func() { finished <- agents.Wait() }()
	for len(finished) == 0 || position < f.GetHead() {
		if position == f.GetHead() {
			time.Sleep(pollInterval)
			continue
		}
		position++
		f.RunIn(build, 0, "sync", "--at", fmt.Sprint(position))
		require.Equal(t, gittest.ReadTree(t, f.CreateCheckout("--at", fmt.Sprint(position))), gittest.ReadTree(t, build))
		compile := exec.Command("go", "build", "-trimpath", "./internal/model/linediff")
		compile.Dir = build
		output, err := compile.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.NoError(t, <-finished)
	require.Equal(t, agentCount, strings.Count(f.Run("cat", sharedFile), fmt.Sprintf("has made %d edits", editsPerAgent)))

	f.Run("export", repository, "--branch", "night")
	gittest.RunGit(t, repository, "checkout", "--quiet", "night")
	require.Equal(t, gittest.ReadTree(t, build), gittest.ReadTree(t, repository))
	gittest.RunGit(t, repository, "fsck", "--strict")
}
