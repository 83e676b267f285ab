// Package testcluster runs real cutlog processes for tests.
package testcluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout bounds every wait. It only turns a hang into a failure.
const Timeout = 3 * time.Minute

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot() string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(source), "..", "..", "..")
}

// DetectsRaces reports whether the test was built with -race. The servers then are too, and a race in one fails the test.
func DetectsRaces() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// buildBinary builds into one path per checkout, which the go command leaves
// alone when it is current, so all test packages share a single link step.
var buildBinary = sync.OnceValues(func() (string, error) {
	root := GetModuleRoot()
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, fmt.Sprintf("cutlog-test-%.6x", sha256.Sum256([]byte(root))))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	detectsRaces := DetectsRaces()
	path := filepath.Join(directory, fmt.Sprint("race-", detectsRaces), "cutlog")
	build := exec.Command("go", "build", fmt.Sprint("-race=", detectsRaces), "-o", path, "./cmd/cutlog")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, statSources(root)
})

// A process with the race detector would otherwise sleep for a second at its exit.
func init() { _ = os.Setenv("GORACE", "atexit_sleep_ms=0") }

// statSources makes go test's cache depend on the binary's sources, which the
// test package itself may not import.
func statSources(root string) error {
	for _, directory := range []string{"client", "cmd", "internal", "python"} {
		err := filepath.Walk(filepath.Join(root, directory), func(_ string, _ os.FileInfo, err error) error { return err })
		if err != nil {
			return err
		}
	}
	return nil
}

// GetBinary returns the path of the cutlog binary, built from this checkout.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// FindProgram returns the path of an optional program. If it is missing, the
// test is skipped, except in CI, where it fails.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	return path
}

// NewContext returns a context that ends with the test, or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls check until it returns nil, and fails with its error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			require.NoError(t, err, "the condition did not hold within %s", Timeout)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// Invocation describes one run of the CLI.
type Invocation struct {
	// Binary defaults to GetBinary.
	Binary    string
	Arguments []string
	Directory string
	Stdin     string
	// Environment entries, as NAME=value, override the inherited ones.
	Environment []string
}

// Result is the outcome of an Invocation.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns the command for an invocation, without the CUTLOG_ variables of the test's own environment.
func NewCommand(t testing.TB, invocation Invocation) *exec.Cmd {
	t.Helper()
	return NewCommandContext(NewContext(t), t, invocation)
}

// NewCommandContext is like NewCommand, but kills the process when ctx ends rather than after Timeout.
func NewCommandContext(ctx context.Context, t testing.TB, invocation Invocation) *exec.Cmd {
	t.Helper()
	if invocation.Binary == "" {
		invocation.Binary = GetBinary(t)
	}
	command := exec.CommandContext(ctx, invocation.Binary, invocation.Arguments...)
	KillOnExit(command)
	command.Dir, command.Stdin = invocation.Directory, strings.NewReader(invocation.Stdin)
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "CUTLOG_") })
	command.Env = append(inherited, invocation.Environment...)
	return command
}

// Invoke runs the CLI to its end.
func Invoke(t testing.TB, invocation Invocation) Result {
	t.Helper()
	command := NewCommand(t, invocation)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(t, err)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}
