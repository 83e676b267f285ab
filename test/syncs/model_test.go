package syncs

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var modelSeedCount = flag.Uint64("model-seeds", 4, "the number of seeds of TestCheckoutLosesNoEditAndSavesNoHalfOfAMove")

const (
	modelStepCount = 120
	modelAgentName = "user"
	// maxRefusedShare bounds the refusals of saves, and those of syncs to an earlier position, over all seeds.
	maxRefusedShare = 0.5
)

// refusalCounter counts the commands of one kind.
type refusalCounter struct{ total, refused atomic.Int64 }

// model drives one checkout and another agent, and checks the rules of docs/checkouts.md by the lines of the files.
type model struct {
	*fixture
	random         *rand.Rand
	directory      string
	otherAgent     *client.Agent
	nameCount      int
	syncedPosition uint64
	steps          []string
	// isSaved has the edit lines that have reached the store. isDeleted has the id lines of the files that the user deleted.
	isSaved, isDeleted map[string]bool
	// isUntraceable has the id lines that have been in two files, or in a rename that was not exact.
	isUntraceable     map[string]bool
	saves, bisections *refusalCounter
}

func TestCheckoutLosesNoEditAndSavesNoHalfOfAMove(t *testing.T) {
	t.Parallel()
	var saves, bisections refusalCounter
	t.Cleanup(func() {
		for name, counter := range map[string]*refusalCounter{"saves": &saves, "syncs to an earlier position": &bisections} {
			t.Logf("%d of %d %s were refused", counter.refused.Load(), counter.total.Load(), name)
			require.LessOrEqual(t, float64(counter.refused.Load()), maxRefusedShare*float64(counter.total.Load()), name)
		}
	})
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{
				fixture: startFixture(t), random: rand.New(rand.NewPCG(seed, 0)), saves: &saves, bisections: &bisections,
				isSaved: map[string]bool{}, isDeleted: map[string]bool{}, isUntraceable: map[string]bool{},
			}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(m.steps, "\n"))
				}
			}()
			m.runSteps()
		})
	}
}

func (m *model) runSteps() {
	files := tree{".gitignore": modelIgnoreRules}
	for index := range 16 {
		filePath, content := m.generateFile(fmt.Sprint("s", index%5))
		files[filePath] = content
	}
	m.SaveFiles("setup", files)
	var err error
	m.otherAgent, err = m.Store.OpenAgent(testcluster.NewContext(m.T), "other")
	require.NoError(m.T, err)
	m.directory, m.syncedPosition = m.CreateCheckout(), 1
	for range modelStepCount {
		switch choice := m.random.IntN(20); {
		case choice < 8:
			m.editAsUser()
		case choice < 13:
			m.saveAsOtherAgent()
		case choice < 15:
			m.syncToHead()
		case choice < 17:
			m.bisect()
		default:
			m.save()
		}
	}
}

func (m *model) logStep(format string, arguments ...any) {
	m.steps = append(m.steps, fmt.Sprintf(format, arguments...))
}

func (m *model) readCheckout() tree {
	files := gittest.ReadTree(m.T, m.directory)
	maps.DeleteFunc(files, func(_, description string) bool { return description == "directory:" })
	return files
}

func (m *model) readStore(position uint64) tree {
	files := tree{}
	for file, err := range m.Store.NewSnapshot(position).ReadTree(testcluster.NewContext(m.T), "") {
		require.NoError(m.T, err)
		files[file.Path] = string(file.Content)
	}
	return files
}

// runCommand sometimes kills a first attempt, and sometimes lets the other agent save meanwhile. No unsaved edit may leave the checkout.
func (m *model) runCommand(arguments ...string) (stderr string, exitCode int) {
	before := m.readCheckout()
	if maxDelay := time.Duration(10+m.random.IntN(60)) * time.Millisecond; m.random.IntN(3) == 0 {
		isFinished := m.RunUntilKilled(m.random, maxDelay, m.directory, arguments...)
		m.logStep("killed %q: finished %v", arguments, isFinished)
	}
	invocation := testcluster.Invocation{Arguments: arguments, Directory: m.directory, Environment: m.GetEnvironment()}
	command := testcluster.NewCommand(m.T, invocation)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	require.NoError(m.T, command.Start())
	if m.random.IntN(4) == 0 {
		m.saveAsOtherAgent()
	}
	_ = command.Wait()
	stderr, exitCode = output.String(), command.ProcessState.ExitCode()
	m.logStep("%q: exit code %d: %s", arguments, exitCode, stderr)
	after := m.readCheckout()
	remaining := countLines(editLine, after)
	for line := range countLines(editLine, before) {
		require.True(m.T, m.isSaved[line] || remaining[line] > 0, "the unsaved line %q is lost", line)
	}
	if exitCode == 1 {
		require.Equal(m.T, before, after, "the files after a refusal")
	}
	return stderr, exitCode
}

// syncToHead resolves conflict markers by keeping both sides. The next save resolves the other conflicts.
func (m *model) syncToHead() {
	m.syncedPosition = m.GetHead()
	stderr, exitCode := m.runCommand("sync", "--at", fmt.Sprint(m.syncedPosition))
	require.Contains(m.T, []int{0, exitConflict}, exitCode, stderr)
	files := m.readCheckout()
	for path, content := range files {
		if markerLine.MatchString(content) {
			campaigntest.EditFiles(m.T, m.directory, tree{path: markerLine.ReplaceAllString(content, "")})
		}
	}
	for id, count := range countLines(idLine, files) {
		m.isUntraceable[id] = m.isUntraceable[id] || count > 1
		require.False(m.T, m.isDeleted[id] && !m.isUntraceable[id], "the deleted file with %q has returned", id)
	}
}

// bisect visits one or two earlier positions. The return from one must give exactly the former files.
func (m *model) bisect() {
	m.syncToHead()
	before, visitCount := m.readCheckout(), 0
	for range 1 + m.random.IntN(2) {
		position := fmt.Sprint(m.syncedPosition - m.random.Uint64N(min(m.syncedPosition, 8)))
		stderr, exitCode := m.runCommand("sync", "--at", position)
		if m.bisections.total.Add(1); exitCode == 1 {
			m.bisections.refused.Add(1)
			m.runAdvisedCommand(m.directory, stderr)
		} else {
			visitCount++
		}
	}
	stderr, exitCode := m.runCommand("sync", "--at", fmt.Sprint(m.syncedPosition))
	require.Contains(m.T, []int{0, exitConflict}, exitCode, stderr)
	if visitCount < 2 {
		require.Equal(m.T, before, m.readCheckout(), "the files after a round trip")
	}
	m.syncToHead()
}

// save follows the advice of each error until the save succeeds.
func (m *model) save() {
	const lostSaveAdvice = "run `cutlog sync` to merge"
	arguments, hasConsent := []string{"save", "--agent", modelAgentName}, false
	m.saves.total.Add(1)
	for attempt := 0; ; attempt++ {
		require.Less(m.T, attempt, 20, "the advice does not lead to a save")
		firstPosition := m.GetHead() + 1
		stderr, exitCode := m.runCommand(arguments...)
		if exitCode == 1 {
			require.Zero(m.T, m.checkSavedChanges(firstPosition, false), "the changes of a refused save")
			if !hasConsent {
				m.saves.refused.Add(1)
			}
			hasConsent = true
			if strings.Contains(stderr, ">> .cutlog/exclude") {
				_, script := findAdvisedCommands(m.T, stderr)
				runShell(m.T, m.directory, script)
				continue
			}
			stderr, exitCode = m.runScript(m.directory, advisedCommand.FindStringSubmatch(stderr)[1])
			m.logStep("advised command: exit code %d: %s", exitCode, stderr)
			require.True(m.T, exitCode == 0 || strings.Contains(stderr, lostSaveAdvice), stderr)
		}
		require.LessOrEqual(m.T, m.checkSavedChanges(firstPosition, hasConsent), 1, "the applied changes of one save")
		switch {
		case exitCode == 0:
			m.finishSave()
			return
		case strings.Contains(stderr, lostSaveAdvice):
			m.syncToHead()
		default:
			require.Contains(m.T, stderr, "`cutlog save --resolved PATH`")
			arguments = append(arguments, "--resolved", ".")
		}
	}
}

// checkSavedChanges returns the number of the checkout's applied changes since firstPosition.
// Without consent, none may remove from the store a file that the checkout still has.
func (m *model) checkSavedChanges(firstPosition uint64, hasConsent bool) (changeCount int) {
	filter := client.HistoryFilter{From: firstPosition, Agent: modelAgentName}
	for published, err := range m.Store.ListHistory(testcluster.NewContext(m.T), filter) {
		if require.NoError(m.T, err); published.Status != client.StatusApplied {
			continue
		}
		changeCount++
		stored, local := m.readStore(published.Position), countLines(idLine, m.readCheckout())
		require.NotContains(m.T, fmt.Sprint(stored), "SECRET")
		for line := range countLines(editLine, stored) {
			m.isSaved[line] = true
		}
		remaining := countLines(idLine, stored)
		for id := range countLines(idLine, m.readStore(published.Position-1)) {
			require.True(m.T, hasConsent || m.isUntraceable[id] || remaining[id] > 0 || local[id] == 0, "half of the move of %q is saved", id)
		}
	}
	return changeCount
}

// finishSave requires that every edit outside the omitted paths is saved, and deletes the nested repository.
func (m *model) finishSave() {
	require.Empty(m.T, m.RunIn(m.directory, 0, "changes").Stdout)
	runShell(m.T, m.directory, "rm -rf "+nestedRepository)
	for filePath, content := range m.readCheckout() {
		for _, line := range editLine.FindAllString(content, -1) {
			require.True(m.T, m.isSaved[line] || path.Ext(filePath) == ".log", "the line %q of %s is not saved", line, filePath)
		}
	}
}
