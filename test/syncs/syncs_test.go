// Package syncs tests the commands of checkouts, on real clusters.
package syncs

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type tree = campaigntest.Tree

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

var submodule = campaigntest.Submodule

// fixture lets this package add methods.
type fixture struct{ *campaigntest.Fixture }

// startFixture also makes the test parallel.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startCluster(t)
}

func startCluster(t *testing.T) *fixture { return &fixture{campaigntest.StartCluster(t)} }

var advisedCommand = regexp.MustCompile("run `(cutlog [^`]*)`")

// runScript runs a shell script in which `cutlog` is the command under test.
func (f *fixture) runScript(directory, script string) (output string, exitCode int) {
	command := testcluster.NewCommand(f.T, testcluster.Invocation{Directory: directory, Environment: f.GetEnvironment()})
	command.Path, command.Args = "/bin/sh", []string{"sh", "-ec", `cutlog() { "$0" "$@"; }; ` + script, command.Path}
	combined, _ := command.CombinedOutput()
	return string(combined), command.ProcessState.ExitCode()
}

// runAdvisedCommand requires that the first command which refusal advises succeeds in the checkout's root.
func (f *fixture) runAdvisedCommand(root, refusal string) string {
	f.T.Helper()
	match := advisedCommand.FindStringSubmatch(refusal)
	require.NotNil(f.T, match, refusal)
	output, exitCode := f.runScript(root, match[1])
	require.Zero(f.T, exitCode, "%s: %s", match[1], output)
	return output
}

// createPrefixedCheckout saves files below name, so that subtests can share a cluster, and returns a checkout of prefix there.
func (f *fixture) createPrefixedCheckout(name, prefix string, files tree) (root, directory string) {
	f.SaveFiles("setup", campaigntest.PrependDirectory(name, files))
	root = f.CreateCheckout("--prefix", filepath.Join(name, prefix))
	return root, filepath.Join(root, name)
}

// listFiles returns the stored paths below directory, relative to it and separated by spaces.
func (f *fixture) listFiles(directory string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(f.Run("ls", directory), directory+"/", "")), " ")
}
