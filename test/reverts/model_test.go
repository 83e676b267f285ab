package reverts

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

var modelSeedCount = flag.Uint64("model-seeds", 40, "the number of seeds of TestRevertModel")

// repeatedLines occur many times in a file. Every other line is written once, so it can be traced.
var repeatedLines = []string{"\n", "}\n"}

// lineCounts maps a path and a line to a number of copies.
type lineCounts map[[2]string]int

func (c lineCounts) addFiles(files tree, sign int) {
	for path, content := range files {
		for line := range strings.Lines(content) {
			key := [2]string{path, line}
			c[key] += sign
			if c[key] == 0 {
				delete(c, key)
			}
		}
	}
}

// model is a random history of a reverted agent and others, in the store and in git.
type model struct {
	*fixture
	random           *rand.Rand
	hasRepeatedLines bool
	lineCount        int
	repository       string
	files            tree
	// expected is the lines of files, without those that the reverted agent added, and with those that it removed.
	expected lineCounts
	// revertedCommits are newest first.
	revertedCommits []string
}

type modelStatistics struct{ refusalCount, gitRefusalCount, extraRefusalCount, mergeCount int }

func TestRevertModel(t *testing.T) {
	if testing.Short() {
		t.Skip("takes longer than a second")
	}
	f := startFixture(t)
	var statistics modelStatistics
	for seed := range *modelSeedCount {
		f.runSubtest(fmt.Sprint("seed", seed), func(f *fixture) {
			m := &model{fixture: f, random: rand.New(rand.NewPCG(seed, 11)), hasRepeatedLines: seed%2 == 1, expected: lineCounts{}}
			m.checkRevert(m.generateHistory(), &statistics)
		})
	}
	t.Logf("%d seeds: %+v", *modelSeedCount, statistics)
	seedCount := int(*modelSeedCount)
	require.LessOrEqual(t, statistics.refusalCount, seedCount*45/100)
	require.LessOrEqual(t, statistics.extraRefusalCount, seedCount/20, "refusals of what git reverts")
	require.GreaterOrEqual(t, statistics.mergeCount, seedCount/8, "reverts that kept another agent's edit of a reverted file")
}

func (m *model) generateLines(count int) (lines []string) {
	for range count {
		m.lineCount++
		if m.hasRepeatedLines && m.random.IntN(3) == 0 {
			lines = append(lines, repeatedLines[m.random.IntN(len(repeatedLines))])
		} else {
			lines = append(lines, fmt.Sprintln("line", m.lineCount))
		}
	}
	return lines
}

func (m *model) pickPath() string {
	return slices.Sorted(maps.Keys(m.files))[m.random.IntN(len(m.files))]
}

// replaceLines replaces up to removedCount lines of the file at path, and returns its new content and those lines.
func (m *model) replaceLines(path string, removedCount int, added []string) (content string, removed []string) {
	lines := slices.Collect(strings.Lines(m.files[path]))
	start := m.random.IntN(len(lines) + 1)
	end := min(start+removedCount, len(lines))
	return strings.Join(slices.Concat(lines[:start], added, lines[end:]), ""), lines[start:end]
}

// generateChanges returns the changes of one action of an agent.
func (m *model) generateChanges() []tree {
	source, target, newPath := m.pickPath(), m.pickPath(), fmt.Sprint("new", m.random.Uint32())
	var first, second tree
	switch choice := m.random.IntN(20); {
	case choice < 12 || source == target:
		content, _ := m.replaceLines(source, m.random.IntN(3), m.generateLines(1+m.random.IntN(2)))
		return []tree{{source: content}}
	case choice == 12:
		return []tree{{newPath: strings.Join(m.generateLines(20), "")}}
	case choice == 13 && len(m.files) > 2:
		return []tree{{source: absent}}
	case choice < 16:
		content, _ := m.replaceLines(source, 0, m.generateLines(m.random.IntN(2)))
		first, second = tree{source: absent}, tree{newPath: content}
	default:
		remaining, moved := m.replaceLines(source, 3, nil)
		content, _ := m.replaceLines(target, 0, moved)
		first, second = tree{source: remaining}, tree{target: content}
	}
	return [][]tree{{first, second}, {second, first}, {combineEdits(first, second)}}[m.random.IntN(3)]
}

func combineEdits(first, second tree) tree {
	combined := maps.Clone(first)
	maps.Copy(combined, second)
	return combined
}

func (m *model) saveChange(agent string, edits tree) (position string) {
	next := applyEdits(m.files, edits)
	if agent != "reverted" {
		m.expected.addFiles(m.files, -1)
		m.expected.addFiles(next, 1)
	}
	m.files = next
	return m.saveFiles(agent, edits)
}

func (m *model) commitChange(agent string, edits tree) (position string) {
	campaigntest.EditFiles(m.T, m.repository, edits)
	gittest.RunGit(m.T, m.repository, "add", "--all")
	gittest.RunGit(m.T, m.repository, "commit", "--quiet", "--allow-empty", "--message", agent)
	if agent == "reverted" {
		m.revertedCommits = slices.Insert(m.revertedCommits, 0, gittest.RunGit(m.T, m.repository, "rev-parse", "HEAD"))
	}
	return m.saveChange(agent, edits)
}

func (m *model) generateHistory() (since string) {
	m.repository, m.files = gittest.InitRepository(m.T), tree{}
	original := tree{}
	for index := range 4 {
		original[fmt.Sprint("file", index)] = strings.Join(m.generateLines(24), "")
	}
	since = m.commitChange("setup", original)
	for index := range 6 {
		agent := "other"
		if index == 0 || m.random.IntN(3) == 0 {
			agent = "reverted"
		}
		for _, edits := range m.generateChanges() {
			m.commitChange(agent, edits)
		}
	}
	return since
}

// revertWithGit returns nil if git has a conflict. Like cutlog, it follows no rename.
func (m *model) revertWithGit() tree {
	arguments := []string{"revert", "--no-commit", "--strategy=recursive", "--strategy-option=no-renames"}
	if gittest.NewGitCommand(m.repository, append(arguments, m.revertedCommits...)...).Run() != nil {
		return nil
	}
	return gittest.ReadTree(m.T, m.repository)
}

func (m *model) checkRevert(since string, statistics *modelStatistics) {
	arguments, gitResult := []string{"revert", "--agent", "reverted", "--since", since}, m.revertWithGit()
	if gitResult == nil {
		statistics.gitRefusalCount++
	}
	if m.Invoke(testcluster.Invocation{Arguments: slices.Concat(arguments, []string{"--dry-run"})}).ExitCode != 0 {
		reasons, remedies := m.requireRefusal(arguments...)
		statistics.refusalCount++
		if gitResult != nil {
			statistics.extraRefusalCount++
			for path, reason := range reasons {
				require.True(m.T, m.hasRepeatedLines || reason == "removed", "git reverts %s, which has the conflict %s", path, reason)
			}
		}
		m.checkRemedies(reasons, remedies)
		return
	}
	choice := m.random.IntN(4)
	switch choice {
	case 0:
		if !m.revertAcrossSaves(since) {
			return
		}
	case 1:
		if !m.revertWithKillsDuringSaves(arguments) {
			return
		}
	default:
		before := m.files
		for _, file := range m.runWithReport(0, arguments...).Files {
			path := strings.TrimPrefix(file.Path, m.directory+"/")
			if before[path] != "" && m.Run("log", "--path", file.Path, "--agent", "other") != "" {
				statistics.mergeCount++
				break
			}
		}
		if gitResult != nil {
			require.Equal(m.T, gitResult, m.readFiles())
		}
	}
	m.requireExpectedLines(nil)
	require.Empty(m.T, m.runWithReport(0, arguments...).Positions)
	if choice > 1 {
		m.checkReapplication(arguments)
	}
}

// checkReapplication lets another agent undo the revert, and then edit. The next revert must refuse, or hold the rule again.
func (m *model) checkReapplication(arguments []string) {
	edits := maps.Clone(m.files)
	for path := range m.readFiles() {
		edits[path] = cmp.Or(edits[path], absent)
	}
	m.saveFiles("other", edits)
	for range 4 {
		for _, edits := range m.generateChanges() {
			m.saveChange("other", edits)
		}
	}
	if m.Invoke(testcluster.Invocation{Arguments: arguments}).ExitCode == 0 {
		m.requireExpectedLines(nil)
	} else {
		m.requireRefusal(arguments...)
	}
}

// requireExpectedLines holds the rule: each file has lost exactly the reverted agent's lines, and regained exactly those that it removed.
// The excluded files are unchanged instead.
func (m *model) requireExpectedLines(excluded tree) {
	files, actual, expected := m.readFiles(), lineCounts{}, maps.Clone(m.expected)
	actual.addFiles(files, 1)
	for _, counts := range []lineCounts{actual, expected} {
		maps.DeleteFunc(counts, func(key [2]string, _ int) bool { return excluded[key[0]] != "" })
	}
	require.Equal(m.T, expected, actual)
	for path := range excluded {
		require.Equal(m.T, m.files[path], files[path], path)
	}
}

// checkRemedies runs the exclusion, and then forces the rest, which must leave the other files as they are.
func (m *model) checkRemedies(reasons tree, remedies [][]string) {
	require.Len(m.T, remedies, 2)
	m.RunIn("", 0, remedies[0]...)
	m.requireExpectedLines(reasons)
	m.RunIn("", 0, remedies[1]...)
	m.files = m.readFiles()
	m.requireExpectedLines(reasons)
}

// revertAcrossSaves lets another agent act between the plan and its save. It returns false if that made the revert refuse.
func (m *model) revertAcrossSaves(since string) bool {
	position, err := strconv.ParseUint(since, 10, 64)
	require.NoError(m.T, err)
	plan := m.buildPlan(position, revert.Options{})
	for _, edits := range m.generateChanges() {
		m.saveChange("other", edits)
	}
	require.NoError(m.T, plan.Save(testcluster.NewContext(m.T), ""))
	if plan.IsRefused() {
		require.Equal(m.T, m.files, m.readFiles())
	}
	return !plan.IsRefused()
}

// revertWithKillsDuringSaves kills the command again and again, while another agent adds lines to the start of a file.
// It returns false if that made the revert refuse.
func (m *model) revertWithKillsDuringSaves(arguments []string) bool {
	ctx, path, stop := testcluster.NewContext(m.T), m.pickPath(), make(chan struct{})
	agent, err := m.Store.OpenAgent(ctx, "concurrent")
	require.NoError(m.T, err)
	added, finished := "", make(chan error)
	go func() { finished <- m.prependLines(agent, path, &added, stop) }()
	for maxDelay := 10 * time.Millisecond; maxDelay < time.Second && !m.RunUntilKilled(m.random, maxDelay, "", arguments...); {
		maxDelay += maxDelay / 2
	}
	close(stop)
	require.NoError(m.T, <-finished)
	m.expected.addFiles(tree{path: added}, 1)
	if m.Invoke(testcluster.Invocation{Arguments: arguments}).ExitCode == 0 {
		return true
	}
	m.requireRefusal(arguments...)
	require.Equal(m.T, applyEdits(m.files, tree{path: added + m.files[path]}), m.readFiles())
	return false
}

func (m *model) prependLines(agent *client.Agent, path string, added *string, stop <-chan struct{}) error {
	for index := 0; ; index++ {
		select {
		case <-stop:
			return nil
		default:
		}
		line := fmt.Sprintln("concurrent", index)
		_, err := agent.Update(m.T.Context(), m.directory+"/"+path, "", func(content []byte, _ bool) ([]byte, error) {
			return append([]byte(line), content...), nil
		})
		if err != nil {
			return err
		}
		*added = line + *added
	}
}
