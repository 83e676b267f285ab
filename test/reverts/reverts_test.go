// Package reverts tests revert, and the commands that find what to revert, on real clusters.
package reverts

import (
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type tree = campaigntest.Tree

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

var advisedCommandPattern = regexp.MustCompile("run `cutlog ([^`]+)`")

// fixture works on the files below one directory of the store.
type fixture struct {
	*campaigntest.Fixture
	directory string
}

// startFixture also makes the test parallel.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{campaigntest.StartCluster(t), "d"}
}

// runSubtest shares the cluster, and uses name as the directory.
func (f *fixture) runSubtest(name string, run func(f *fixture)) {
	f.T.Run(name, func(t *testing.T) { run(&fixture{f.WithTest(t), name}) })
}

func (f *fixture) saveFiles(agent string, files tree) (position string) {
	f.T.Helper()
	return f.SaveFiles(agent, campaigntest.PrependDirectory(f.directory, files))
}

func (f *fixture) readFiles() tree {
	files := tree{}
	for file, err := range f.Store.NewSnapshot(f.GetHead()).ReadTree(testcluster.NewContext(f.T), f.directory) {
		require.NoError(f.T, err)
		description := string(file.Content)
		if file.Mode != client.ModeFile {
			description = file.Mode.String() + ":" + description
		}
		files[strings.TrimPrefix(file.Path, f.directory+"/")] = description
	}
	return files
}

// applyEdits returns a copy of files with edits.
func applyEdits(files, edits tree) tree {
	edited := maps.Clone(files)
	maps.Copy(edited, edits)
	maps.DeleteFunc(edited, func(_, description string) bool { return description == absent })
	return edited
}

// listRemedies returns the arguments of each command that message advises, as a shell splits them.
func (f *fixture) listRemedies(message string) (remedies [][]string) {
	for _, match := range advisedCommandPattern.FindAllStringSubmatch(message, -1) {
		words, err := exec.Command("sh", "-c", `printf '%s\0' `+match[1]).Output()
		require.NoError(f.T, err, match[1])
		remedies = append(remedies, strings.Split(strings.TrimSuffix(string(words), "\x00"), "\x00"))
	}
	return remedies
}

type reportedFile struct {
	Path, Op, Agent, Reason string
	Position                uint64
}

// report is the JSON output of revert.
type report struct {
	Positions []uint64
	Files     []reportedFile
	Conflicts []reportedFile `json:"edited_since"`
	Skipped   []reportedFile `json:"already_reverted"`
}

// requireRefusal requires that a revert saves nothing, as its dry run predicts, and that a dry run of each of its remedies succeeds.
// It returns the conflicts' reasons by path, and the remedies.
func (f *fixture) requireRefusal(arguments ...string) (reasons tree, remedies [][]string) {
	f.T.Helper()
	head := f.GetHead()
	predicted := f.runWithReport(exitConflict, slices.Concat(arguments, []string{"--dry-run"})...)
	result := f.RunIn("", exitConflict, slices.Concat(arguments, []string{"--json"})...)
	require.Equal(f.T, predicted, f.decodeReport(result.Stdout))
	require.Empty(f.T, predicted.Files)
	reasons, remedies = tree{}, f.listRemedies(result.Stderr)
	for _, conflict := range predicted.Conflicts {
		reasons[strings.TrimPrefix(conflict.Path, f.directory+"/")] = conflict.Reason
	}
	require.NotEmpty(f.T, remedies, result.Stderr)
	for _, remedy := range remedies {
		f.RunIn("", 0, slices.Concat(remedy, []string{"--dry-run"})...)
	}
	require.Equal(f.T, head, f.GetHead())
	return reasons, remedies
}

func (f *fixture) runWithReport(expectedExitCode int, arguments ...string) report {
	f.T.Helper()
	return f.decodeReport(f.RunIn("", expectedExitCode, slices.Concat(arguments, []string{"--json"})...).Stdout)
}

func (f *fixture) decodeReport(text string) (decoded report) {
	require.NoError(f.T, json.Unmarshal([]byte(text), &decoded), text)
	return decoded
}

func generateLines(prefix string, lineCount int) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, "%s%d\n", prefix, index)
	}
	return text.String()
}

// scenario is a history in which the reverted agent and another one alternate. A nil change is skipped.
type scenario struct {
	changes []tree
	// conflicts maps each conflicting path to its reason.
	conflicts tree
	// edits turn the original files into the result of the revert, which is forced if there are conflicts.
	edits tree
}

// runScenarios adds to each scenario an independent change, which a refusal must not revert either.
func (f *fixture) runScenarios(original tree, scenarios map[string]scenario) {
	for name, current := range scenarios {
		f.runSubtest(name, func(f *fixture) {
			original := applyEdits(original, tree{"independent": "before"})
			arguments := []string{"revert", "--agent", "reverted", "--since", f.saveFiles("setup", original)}
			for index, files := range current.changes {
				if files != nil {
					f.saveFiles([]string{"reverted", "other"}[index%2], files)
				}
			}
			f.saveFiles("reverted", tree{"independent": "after"})
			if current.conflicts != nil {
				reasons, remedies := f.requireRefusal(arguments...)
				require.Equal(f.T, current.conflicts, reasons)
				arguments = remedies[len(remedies)-1]
			}
			expected := applyEdits(original, current.edits)
			require.Len(f.T, f.runWithReport(0, arguments...).Positions, 1)
			require.Equal(f.T, expected, f.readFiles())
			require.Equal(f.T, "nothing was reverted\n", f.RunIn("", 0, arguments...).Stdout)
		})
	}
}
