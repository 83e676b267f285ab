package campaign

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestToolsDropNoWorkAcrossForcePushes(t *testing.T) {
	runWorkModel(t, func(m *workModel) []func() { return []func(){m.rewriteUpstream} })
}

// rewriteUpstream imports a commit, amends or removes it, and imports the result from a repository that has pruned the commit.
func (m *workModel) rewriteUpstream() {
	path := fmt.Sprint("upstream", len(m.upstreamPaths))
	m.upstreamPaths = append(m.upstreamPaths, path)
	m.CommitEdits(tree{path: path + "\n"})
	m.importMain(m.random.IntN(4) == 0, m.random.IntN(4) == 0)
	if m.random.IntN(2) == 0 {
		m.saveEdits()
	}
	if m.random.IntN(2) == 0 {
		m.RunGit("reset", "--hard", "HEAD^")
	} else {
		edits, _ := m.generateEdit(gittest.ReadTree(m.T, m.Repository))
		edits[path] = absent
		campaigntest.EditFiles(m.T, m.Repository, edits)
		m.RunGit("add", "--all")
		m.RunGit("commit", "--amend", "--allow-empty", "--no-edit")
	}
	m.T.Logf("upstream after the force push: %q", gittest.ReadTree(m.T, m.Repository))
	m.RunGit("reflog", "expire", "--expire=now", "--all")
	m.RunGit("prune")
	m.importMain(m.random.IntN(4) == 0, false)
}

var modelSeedCount = flag.Uint64("model-seeds", 3, "the number of seeds of TestToolsDropNoWork")

// workModel gives every written line a unique text, so that it can be traced through moves, merges and imports.
type workModel struct {
	*gitFixture
	random *rand.Rand
	// lines maps each line that an agent wrote to the position of that change.
	lines     map[string]string
	lineCount int
	// positions are the agents' changes.
	positions []string
	// branch is where exports go.
	branch, checkout string
	// exportedPosition is the head at the last export.
	exportedPosition uint64
	// deletedPaths maps a path to the position at which an agent deleted it.
	deletedPaths map[string]uint64
	// replacedLines are those that an import has removed from the store since the last export to branch.
	replacedLines []string
	// lastPath is the path of the previous edit.
	lastPath string
	// upstreamPaths are the files that upstream adds and then removes by a force push. The only line of each is its path.
	upstreamPaths []string
}

func TestToolsDropNoWork(t *testing.T) {
	runWorkModel(t, func(*workModel) []func() { return nil })
}

// runWorkModel interleaves the basic steps with those of listExtraSteps.
func runWorkModel(t *testing.T, listExtraSteps func(*workModel) []func()) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := &workModel{
				gitFixture: campaigntest.StartGitFixture(t, tree{"README": "readme\n", "f0": "first\n", "f1": "second\n"}),
				random:     rand.New(rand.NewPCG(seed, 7)),
				lines:      map[string]string{}, branch: "night", deletedPaths: map[string]uint64{},
			}
			m.checkout = m.CreateCheckout()
			steps := []func(){
				m.saveEdits, m.saveEdits, m.saveEdits, m.saveFromCheckout, m.commitUpstream, m.mergeBranch, m.mergeBranch,
				m.runImport, m.runImport, m.runExport, m.runExport, m.runRevert,
			}
			steps = append(steps, listExtraSteps(m)...)
			for range 60 {
				steps[m.random.IntN(len(steps))]()
			}
		})
	}
}

func listLines(files tree) (lines []string) {
	for _, content := range files {
		lines = append(lines, strings.Fields(content)...)
	}
	return lines
}

func subtractLines(lines, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(excluded, line) })
}

// generateEdit appends a line to a file, deletes it, or moves it with or without an edit or a stub.
func (m *workModel) generateEdit(files tree) (edits tree, line string) {
	m.lineCount++
	line = fmt.Sprint("line", m.lineCount)
	path, target := fmt.Sprint("f", m.random.IntN(6)), fmt.Sprint("f", m.random.IntN(6))
	if m.lastPath != "" && m.random.IntN(2) == 0 {
		path = m.lastPath
	}
	m.lastPath = path
	switch choice := m.random.IntN(6); {
	case files[path] == "":
	case choice == 0:
		return tree{path: absent}, line
	case files[target] != "":
	case choice == 1:
		return tree{path: absent, target: files[path]}, line
	case choice == 2:
		return tree{path: absent, target: files[path] + line + "\n"}, line
	case choice == 3:
		return tree{path: "stub-" + line + "\n", target: files[path] + line + "\n"}, line
	}
	return tree{path: files[path] + line + "\n"}, line
}

func (m *workModel) saveEdits() {
	edits, line := m.generateEdit(m.ReadStore())
	position := m.SaveFiles(fmt.Sprint("agent", m.random.IntN(2)), edits)
	m.T.Logf("position %s: %q", position, edits)
	m.lines[line], m.positions = position, append(m.positions, position)
	for path, content := range edits {
		if content == absent {
			m.deletedPaths[path] = m.GetHead()
		}
	}
}

// saveFromCheckout creates a file before the checkout has caught up, and saves it afterwards.
func (m *workModel) saveFromCheckout() {
	m.lineCount++
	line, expected := fmt.Sprint("line", m.lineCount), m.ReadStore()
	expected[line] = line + "\n"
	campaigntest.EditFiles(m.T, m.checkout, tree{line: expected[line]})
	for _, arguments := range [][]string{{"sync"}, {"save", "-m", []string{"Add a file", "Import directory helpers"}[m.random.IntN(2)]}} {
		result := m.runAfterKill(m.checkout, arguments...)
		require.Zero(m.T, result.ExitCode, result.Stderr)
	}
	m.lines[line] = fmt.Sprint(m.GetHead())
	require.Equal(m.T, expected, m.ReadStore())
	require.Equal(m.T, expected, gittest.ReadTree(m.T, m.checkout))
}

func (m *workModel) commitUpstream() {
	edits, _ := m.generateEdit(gittest.ReadTree(m.T, m.Repository))
	m.T.Logf("upstream: %q", edits)
	m.CommitEdits(edits)
}

// mergeBranch leaves main as it is if git reports a conflict, or has nothing to merge.
func (m *workModel) mergeBranch() {
	commands := [][]string{
		{"merge --no-edit " + m.branch}, {"cherry-pick " + m.branch},
		{"merge --squash " + m.branch, "commit --no-edit"}, {"merge --squash " + m.branch, "commit -m Squash"},
	}[m.random.IntN(4)]
	for _, command := range commands {
		err := gittest.NewGitCommand(m.Repository, strings.Fields(command)...).Run()
		if m.T.Logf("git %s: %v", command, err); err != nil {
			break
		}
	}
	m.RunGit("reset", "--hard")
}

// runAfterKill runs a command, in half of the cases after a run that is killed at a random time.
func (m *workModel) runAfterKill(directory string, arguments ...string) testcluster.Result {
	if m.random.IntN(2) == 0 {
		killCommand(m.gitFixture, m.random, directory, arguments...)
	}
	result := m.Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
	m.T.Logf("cutlog %s: exit code %d\n%s%s", arguments, result.ExitCode, result.Stdout, result.Stderr)
	return result
}

// runWithRemedy requires that the command succeeds, or that it changes nothing and names what does. It returns the advised flags.
func (m *workModel) runWithRemedy(commandLine string) (advisedFlags string) {
	head, refs := m.GetHead(), m.RunGit("for-each-ref")
	result := m.runAfterKill(m.Repository, strings.Fields(commandLine)...)
	if result.ExitCode == 0 {
		return ""
	}
	require.Equal(m.T, head, m.GetHead())
	require.Equal(m.T, refs, m.RunGit("for-each-ref"))
	if campaigntest.AdvisedCommandPattern.MatchString(result.Stderr) && result.ExitCode != exitConflict {
		if m.RunAdvisedCommands(result.Stderr) != "" {
			m.exportedPosition = head
		}
	}
	match := campaigntest.AdvisedFlagsPattern.FindStringSubmatch(result.Stderr)
	if match == nil {
		require.Contains(m.T, result.Stderr, "is unfinished")
		return m.runWithRemedy(commandLine)
	}
	advisedFlags = match[1]
	if advisedFlags == "--skip-unfinished-import" { // the branch may be refused independently
		require.NotContains(m.T, commandLine, advisedFlags)
		return m.runWithRemedy(commandLine + " " + advisedFlags)
	}
	replacedFlag := regexp.MustCompile(strings.Fields(advisedFlags)[0] + `=\S+`)
	m.RunCommand(0, replacedFlag.ReplaceAllString(commandLine, "")+" "+advisedFlags)
	return advisedFlags
}

// listCommittedLines returns the lines of the commits that `git rev-list` selects.
func (m *workModel) listCommittedLines(revisions ...string) []string {
	commits := strings.Fields(m.RunGit(append([]string{"rev-list"}, revisions...)...))
	return strings.Fields(m.RunGit(append([]string{"grep", "-h", "."}, commits...)...))
}

func (m *workModel) runImport() { m.importMain(m.random.IntN(2) == 0, m.random.IntN(4) == 0) }

func (m *workModel) importMain(replaces, isInterrupted bool) {
	before := m.ReadStore()
	if isInterrupted {
		m.T.Log("interrupted import:", replaces,
			importtest.InterruptImport(m.Fixture, gitimport.Options{Source: m.Repository, Replace: replaces}))
	} else if m.runWithRemedy(fmt.Sprint("import . --jobs 1 --replace=", replaces)) != "" {
		replaces = true
	}
	after, revision := m.ReadStore(), "main"
	if replaces {
		revision = "--branches"
	}
	dropped := subtractLines(listLines(before), listLines(after))
	committed := append(m.listCommittedLines(revision), m.upstreamPaths...)
	require.Empty(m.T, subtractLines(dropped, committed), "the import dropped lines that %s lacks", revision)
	if source := gittest.ReadTree(m.T, m.Repository); !isInterrupted {
		for _, path := range m.upstreamPaths {
			require.Equal(m.T, source[path], after[path], "the import did not apply upstream's change to %s", path)
		}
	}
	m.replacedLines = subtractLines(append(m.replacedLines, dropped...), listLines(after))
	for path, position := range m.deletedPaths {
		isRestored := before[path] == "" && after[path] != ""
		if isRestored && position > m.exportedPosition {
			require.NotContains(m.T, m.Run("cat", path, "--at", fmt.Sprint(position-1)), after[path], "the import undid the deletion of %s", path)
		}
	}
	// The imported commit now holds each deletion that remains.
	clear(m.deletedPaths)
}

func (m *workModel) runExport() {
	var previous []string
	if m.RunGit("branch", "--list", m.branch) != "" {
		previous = m.listCommittedLines("--max-count=1", m.branch)
	}
	advisedFlags := m.runWithRemedy("export . --branch=" + m.branch + []string{"", " --every 1"}[m.random.IntN(2)])
	if _, branch, isAdvised := strings.Cut(advisedFlags, "--branch "); isAdvised {
		m.branch, previous = branch, nil
	}
	// An unfinished import may have brought lines of main.
	preserved := append(m.listCommittedLines("--max-count=1", m.branch), m.listCommittedLines("main")...)
	require.Empty(m.T, subtractLines(listLines(m.ReadStore()), preserved), "the export lacks stored lines")
	for _, line := range subtractLines(previous, preserved) {
		require.NotContains(m.T, m.replacedLines, line, "the export dropped an unmerged line that no agent removed")
	}
	m.exportedPosition, m.replacedLines = m.GetHead(), nil
}

func (m *workModel) runRevert() {
	if len(m.positions) == 0 {
		return
	}
	position, before := m.positions[max(len(m.positions)-1-m.random.IntN(3), 0)], m.ReadStore()
	result := m.runAfterKill(m.Repository, "revert", position)
	require.Contains(m.T, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	after := listLines(m.ReadStore())
	for _, line := range listLines(before) {
		if m.lines[strings.TrimPrefix(line, "stub-")] != position {
			require.Contains(m.T, after, line, "the revert dropped a line of another change")
		}
	}
	if result.ExitCode == exitConflict && m.random.IntN(3) == 0 {
		require.Contains(m.T, result.Stderr, "--force")
		m.Run("revert", position, "--force")
	}
}

// killCommand returns once the git processes of the killed command have exited too, which closes the pipe that they inherit.
func killCommand(f *gitFixture, random *rand.Rand, directory string, arguments ...string) {
	reader, writer, err := os.Pipe()
	require.NoError(f.T, err)
	defer reader.Close()
	environment := append(f.GetEnvironment(), "TMPDIR="+f.T.TempDir())
	command := testcluster.NewCommand(f.T, testcluster.Invocation{Arguments: arguments, Directory: directory, Environment: environment})
	command.ExtraFiles = []*os.File{writer}
	require.NoError(f.T, command.Start())
	writer.Close()
	timer := time.AfterFunc(time.Duration(random.IntN(150))*time.Millisecond, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	_ = command.Wait()
	_, err = io.ReadAll(reader)
	require.NoError(f.T, err)
}
