package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	largePath = "large/large.go"
	// pythonProgram takes the setup, the repetition count and the expression, and prints nanoseconds.
	pythonProgram = `
import collections, time
from cutlog import Client, Operation
client, drain = Client(), collections.deque(maxlen=0).extend
%s
for index in range(%d):
    start = time.perf_counter_ns()
    %s
    print(time.perf_counter_ns() - start)`
)

type fixture struct {
	*testcluster.Cluster
	b            *testing.B
	ctx          context.Context
	store        *client.Client
	agent        *client.Agent
	snapshot     client.Snapshot
	text         []byte
	httpSequence int
}

// BenchmarkInterfaces prints a Markdown table of median times in milliseconds, and verifies the history.
func BenchmarkInterfaces(b *testing.B) {
	f := newFixture(b)
	fmt.Println("| Feature | Go | HTTP | Python | CLI |\n| --- | --- | --- | --- | --- |")
	for _, feature := range f.listFeatures() {
		count := 21
		if feature.isLarge {
			count = 3
		}
		fmt.Printf("| %s | %s | %s | %s | %s |\n", feature.name, formatMedian(f.timeGo(feature, count)), formatMedian(f.timeHTTP(feature, count)),
			formatMedian(f.timePython(feature, count)), formatMedian(f.timeCommand(feature, count)))
	}
	f.Run("verify")
}

func newFixture(b *testing.B) *fixture {
	f := &fixture{Cluster: testcluster.Start(b), b: b, ctx: b.Context()}
	f.Run(strings.Fields("bench --prefix large --files 1 --agents 1 --rate 0 --duration 150ms --large-save-interval " +
		"100ms --large-save-size 104857600")...)
	f.Run(strings.Fields("bench --files 50000 --file-size 4096 --agents 500 --rate 20000 --duration 3s")...)
	config := f.GetConfig()
	config.DisableCache = true
	var err error
	f.store, err = client.Dial(f.ctx, config)
	require.NoError(b, err)
	b.Cleanup(func() { f.store.Close() })
	f.snapshot, err = f.store.OpenSnapshot(f.ctx, "")
	require.NoError(b, err)
	f.agent, err = f.store.OpenAgent(f.ctx, "go")
	require.NoError(b, err)
	file, err := f.store.ReadFile(f.ctx, largePath)
	require.NoError(b, err)
	f.text = file.Content
	f.sendRequest(httpRequest{"POST", "/v1/agents/http/open", nil})
	return f
}

func formatMedian(durations []time.Duration) string {
	if len(durations) == 0 {
		return ""
	}
	slices.Sort(durations)
	milliseconds := durations[len(durations)/2].Seconds() * 1000
	if milliseconds < 10 {
		return fmt.Sprintf("%.1f", milliseconds)
	}
	return fmt.Sprintf("%.0f", milliseconds)
}

func (f *fixture) timeGo(feature feature, count int) (durations []time.Duration) {
	for index := range count {
		start := time.Now()
		require.NoError(f.b, feature.callGo(index))
		durations = append(durations, time.Since(start))
	}
	return durations
}

func (f *fixture) sendRequest(request httpRequest) {
	built, err := http.NewRequestWithContext(f.ctx, request.method, f.GetConfig().Servers[0]+request.target, bytes.NewReader(request.body))
	require.NoError(f.b, err)
	response, err := http.DefaultClient.Do(built)
	require.NoError(f.b, err)
	defer response.Body.Close()
	require.Equal(f.b, 2, response.StatusCode/100, request.target)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(f.b, err)
}

func (f *fixture) timeHTTP(feature feature, count int) (durations []time.Duration) {
	for index := range count {
		request := feature.buildRequest(index)
		start := time.Now()
		f.sendRequest(request)
		durations = append(durations, time.Since(start))
	}
	return durations
}

func (f *fixture) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.ctx, program, arguments...)
	command.Dir, command.Stderr = filepath.Join(testcluster.GetModuleRoot(), "python"), os.Stderr
	command.Env = append(os.Environ(), f.GetEnvironment()...)
	return command
}

func (f *fixture) timePython(feature feature, count int) (durations []time.Duration) {
	program := fmt.Sprintf(pythonProgram, feature.pythonSetup, count, feature.python)
	output, err := f.newCommand(testcluster.FindProgram(f.b, "python3"), "-B", "-c", program).Output()
	require.NoError(f.b, err)
	for line := range strings.FieldsSeq(string(output)) {
		duration, err := time.ParseDuration(line + "ns")
		require.NoError(f.b, err)
		durations = append(durations, duration)
	}
	return durations
}

// timeCommand includes the start of the process, and discards its output.
func (f *fixture) timeCommand(feature feature, count int) (durations []time.Duration) {
	for index := 0; index < count && feature.command != ""; index++ {
		command := f.newCommand(testcluster.GetBinary(f.b), strings.Fields(strings.ReplaceAll(feature.command, "INDEX", strconv.Itoa(index)))...)
		start := time.Now()
		require.NoError(f.b, command.Run(), feature.command)
		durations = append(durations, time.Since(start))
	}
	return durations
}
