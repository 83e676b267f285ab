// Package backups tests restore points, the scrub and the repair of the archive on real processes.
package backups

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// fixture is a cluster whose archive is in a directory of its own.
type fixture struct {
	*testcluster.Cluster
	t                            *testing.T
	archiveDirectory, archiveURL string
	position                     int
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, archiveDirectory: t.TempDir()}
	f.archiveURL = (&url.URL{Scheme: "file", Path: f.archiveDirectory}).String()
	f.Cluster = testcluster.Start(t, "--archive", f.archiveURL, "--sequencers", "1")
	return f
}

// saveVersions saves count versions of one file. The content of each is its position.
func (f *fixture) saveVersions(count int) {
	for range count {
		f.position++
		result := f.Invoke(testcluster.Invocation{Arguments: []string{"put", "file", "--force"}, Stdin: fmt.Sprint(f.position)})
		require.Zero(f.t, result.ExitCode, result.Stderr)
	}
}

func (f *fixture) backUp(flags ...string) {
	f.t.Helper()
	require.Equal(f.t, fmt.Sprintln(f.position), f.Run(append([]string{"backup"}, flags...)...))
}

// saveAndBackUp returns the paths of the new packs.
func (f *fixture) saveAndBackUp(count int) []string {
	earlier := f.listObjects("packs")
	f.saveVersions(count)
	f.backUp()
	return slices.DeleteFunc(f.listObjects("packs"), func(path string) bool { return slices.Contains(earlier, path) })
}

func (f *fixture) listObjects(directory string) []string {
	paths, err := filepath.Glob(filepath.Join(f.archiveDirectory, directory, "*"))
	require.NoError(f.t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(filepath.Base(path), ".") }) // unfinished uploads
}

// runFailingCommand returns the output and the standard error.
func (f *fixture) runFailingCommand(arguments ...string) string {
	f.t.Helper()
	result := f.Invoke(testcluster.Invocation{Arguments: arguments})
	require.NotZero(f.t, result.ExitCode, "%v printed %s", arguments, result.Stdout)
	return result.Stdout + result.Stderr
}

func runFailingDev(t *testing.T, directory string, arguments ...string) string {
	arguments = append([]string{"dev", "--data-dir", directory, "--listen", testcluster.PickLoopbackHost() + ":0"}, arguments...)
	result := testcluster.Invoke(t, testcluster.Invocation{Arguments: arguments})
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	return result.Stderr
}

// requireRestore restores the archive, and requires every version through position, and no later one.
func requireRestore(t *testing.T, archiveURL string, position int, flags ...string) {
	t.Helper()
	restored := testcluster.Restore(t, archiveURL, append(flags, "--archive", archive.DevURL, "--sequencers", "1", "--indexers", "1")...)
	defer restored.KillAll()
	require.Equal(t, fmt.Sprint(position), restored.Run("cat", "file"))
	for version := 1; version < position; version++ {
		require.Equal(t, fmt.Sprint(version), restored.Run("cat", "file", "--at", fmt.Sprint(version)))
	}
	restored.Run("verify")
}
