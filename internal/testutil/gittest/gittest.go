// Package gittest builds git repositories and directory trees for tests.
package gittest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Environment isolates git from the user's configuration and gives it an identity.
var Environment = []string{
	"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "XDG_CONFIG_HOME=/dev/null",
	"GIT_AUTHOR_NAME=Test", "GIT_AUTHOR_EMAIL=test@example.com", "GIT_COMMITTER_NAME=Test", "GIT_COMMITTER_EMAIL=test@example.com",
}

// NewGitCommand prepares git to run in directory, with Environment.
func NewGitCommand(directory string, arguments ...string) *exec.Cmd {
	command := exec.Command("git", arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), Environment...)
	return command
}

// RunGit runs git in directory and returns its output without the final newline.
func RunGit(t testing.TB, directory string, arguments ...string) string {
	t.Helper()
	return RunGitWithInput(t, directory, "", arguments...)
}

// RunGitWithInput is RunGit with standard input.
func RunGitWithInput(t testing.TB, directory, input string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := NewGitCommand(directory, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	require.NoError(t, err, "git %q: %s", arguments, stderr.String())
	return strings.TrimSuffix(string(output), "\n")
}

// InitRepository returns a new, empty repository on the branch main.
func InitRepository(t testing.TB) string {
	directory := t.TempDir()
	RunGit(t, directory, "init", "--quiet", "--initial-branch=main")
	return directory
}

// WriteFile writes a file below directory, and creates its parents.
func WriteFile(t testing.TB, directory, path, content string) {
	t.Helper()
	path = filepath.Join(directory, path)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o666))
}

// ReadTree describes everything below directory but .git and .cutlog: a file by its
// content, with the prefix "executable:" or "symlink:" if it is one, and an empty directory as "directory:".
func ReadTree(t testing.TB, directory string) map[string]string {
	t.Helper()
	tree := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		if path == directory {
			return nil
		}
		if entry.IsDir() && (entry.Name() == ".git" || entry.Name() == ".cutlog") {
			return filepath.SkipDir
		}
		relativePath := path[len(directory)+1:]
		delete(tree, filepath.Dir(relativePath))
		tree[relativePath] = describeFile(t, path)
		return nil
	}))
	return tree
}

func describeFile(t testing.TB, path string) string {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	if info.IsDir() {
		return "directory:"
	}
	if !info.Mode().IsRegular() {
		target, err := os.Readlink(path)
		require.NoError(t, err)
		return "symlink:" + target
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if info.Mode()&0o100 != 0 {
		return "executable:" + string(content)
	}
	return string(content)
}
