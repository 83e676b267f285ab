package reverts

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

const benchmarkChangeCount = 10_000

// benchmarkHistory saves changes, and knows the files that a revert of the agent "reverted" must leave.
type benchmarkHistory struct {
	b        *testing.B
	store    *client.Client
	agents   map[string]*client.Agent
	lines    map[string][]string
	expected map[string][]string
	versions map[string]uint64
}

// saveLines sets line index of each file. A new file has lineCount lines.
func (h *benchmarkHistory) saveLines(agentName string, paths []string, lineCount, index int, line string) {
	var files []client.Operation
	for _, path := range paths {
		if h.lines[path] == nil {
			h.lines[path] = strings.SplitAfter(generateLines("a line of ordinary source code in "+path+" ", lineCount), "\n")
			h.expected[path] = append([]string(nil), h.lines[path]...)
		}
		h.lines[path][index] = line
		if agentName != "reverted" {
			h.expected[path][index] = line
		}
		files = append(files, client.Put(path, []byte(strings.Join(h.lines[path], "")), client.BaseVersion(h.versions[path])))
	}
	receipt, err := saveretry.SaveChange(h.b.Context(), h.openAgent(agentName), client.Change{Files: files})
	require.NoError(h.b, err)
	require.Equal(h.b, client.StatusApplied, receipt.Status)
	for _, path := range paths {
		h.versions[path] = receipt.Position
	}
}

func (h *benchmarkHistory) openAgent(name string) *client.Agent {
	if h.agents[name] == nil {
		agent, err := h.store.OpenAgent(h.b.Context(), name)
		require.NoError(h.b, err)
		h.agents[name] = agent
	}
	return h.agents[name]
}

// saveUnrelatedChanges does not wait for their outcomes.
func (h *benchmarkHistory) saveUnrelatedChanges(prefix string, count int) {
	for index := range count {
		put := client.Put(fmt.Sprint("unrelated/", prefix, "/", index), []byte("unrelated\n"), client.Base{})
		_, err := h.openAgent(fmt.Sprint("unrelated", index)).Submit(client.Change{Files: []client.Operation{put}})
		require.NoError(h.b, err)
	}
}

// BenchmarkRevertOfAnAgent times the command on 10,000 changes. Run it with -benchtime 1x: each history takes minutes to save.
func BenchmarkRevertOfAnAgent(b *testing.B) {
	for _, workload := range []struct {
		name                 string
		fileCount, lineCount int
		// isInterleaved lets another agent edit the file after each change, and unrelatedCount changes of other files follow that.
		isInterleaved  bool
		unrelatedCount int
	}{
		{"files", benchmarkChangeCount, 200, false, 0},
		{"files-edited-by-another-among-a-million-changes", benchmarkChangeCount, 200, true, 100},
		{"one-file", 1, 2000, false, 0},
		{"one-file-edited-by-another", 1, 2000, true, 0},
	} {
		b.Run(workload.name, func(b *testing.B) {
			cluster := testcluster.Start(b, "--sequencers", "1")
			h := &benchmarkHistory{b, cluster.Dial(), map[string]*client.Agent{}, map[string][]string{}, map[string][]string{}, map[string]uint64{}}
			paths := make([]string, workload.fileCount)
			for index := range paths {
				paths[index] = fmt.Sprintf("src/%d/%d.go", index%500, index)
			}
			h.saveLines("setup", paths, workload.lineCount, 1, "setup\n")
			for index := range benchmarkChangeCount {
				// The agents' lines alternate, with an unchanged line between them.
				path, lineIndex := []string{paths[index%len(paths)]}, index*7919%(workload.lineCount/4)*4
				h.saveLines("reverted", path, 0, lineIndex, fmt.Sprintln("reverted", index))
				if workload.isInterleaved {
					h.saveLines("other", path, 0, lineIndex+2, fmt.Sprintln("other", index))
				}
				h.saveUnrelatedChanges(fmt.Sprint(index), workload.unrelatedCount)
			}
			b.ResetTimer()
			cluster.Run("revert", "--agent", "reverted", "--since", "1")
			b.StopTimer()
			head, err := h.store.OpenSnapshot(b.Context(), "")
			require.NoError(b, err)
			for file, err := range head.ReadTree(b.Context(), "src") {
				require.NoError(b, err)
				require.Equal(b, strings.Join(h.expected[file.Path], ""), string(file.Content))
				delete(h.expected, file.Path)
			}
			require.Empty(b, h.expected)
		})
	}
}
