// Package mutationtest compiles tests against edited sources, through the go
// command's overlay, so that production code needs no switch that breaks a rule.
package mutationtest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldRunMutations = flag.Bool("mutations", false, "compile and run the mutants")

// Mutation replaces the only occurrence of Original in the file at Path.
type Mutation struct{ Path, Original, Replacement string }

// NewCommand returns `go test` of the current package with mutations applied.
// It skips t without -mutations, and fails t if a mutation no longer matches its file.
func NewCommand(t *testing.T, mutations []Mutation, arguments ...string) *exec.Cmd {
	t.Helper()
	if !*shouldRunMutations {
		t.Skip("needs -mutations")
	}
	mutatedPaths := map[string]string{}
	for _, mutation := range mutations {
		path, err := filepath.Abs(mutation.Path)
		require.NoError(t, err)
		currentPath, isMutated := mutatedPaths[path]
		if !isMutated {
			currentPath, mutatedPaths[path] = path, filepath.Join(t.TempDir(), filepath.Base(path))
		}
		source, err := os.ReadFile(currentPath)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), mutation.Original), "occurrences of %q in %s", mutation.Original, path)
		require.NoError(t, os.WriteFile(mutatedPaths[path],
			[]byte(strings.Replace(string(source), mutation.Original, mutation.Replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": mutatedPaths})
	require.NoError(t, err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlayPath, "-vet=off", "."}, arguments...)...)
}

// RequireFailure runs `go test` with mutation and arguments, and requires the failure of a test whose name starts with test.
func RequireFailure(t *testing.T, mutation Mutation, test string, arguments ...string) {
	t.Helper()
	output, _ := NewCommand(t, []Mutation{mutation}, arguments...).CombinedOutput() // the output tells a failed test from a failed build
	require.Contains(t, string(output), "--- FAIL: "+test)
}
