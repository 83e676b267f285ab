package mounts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	concurrentFileCount  = 4
	concurrentRoundCount = 10
	// In each round, the other agent and the file's editor each get this many slots.
	slotsPerRound = 6
)

// formatSlots returns lines that are far enough apart for their edits to merge.
func formatSlots(state string, slotCount int) string {
	var content strings.Builder
	for slot := range slotCount {
		fmt.Fprintf(&content, "%s %d\nafter %[2]d\nbefore %d\n", state, slot, slot+1)
	}
	return content.String()
}

func fillSlot(content string, slot int) string {
	return strings.Replace(content, fmt.Sprintf("free %d\n", slot), fmt.Sprintf("done %d\n", slot), 1)
}

// concurrentModel has programs read, modify and write the files that two loops of commands are syncing and saving.
type concurrentModel struct {
	*mountProcess
	random *rand.Rand
	// expectedSlots holds, by path, the slots of the completed edits.
	expectedSlots map[string][]int
}

// Every edit has a line of its own, so only a base that `gc` has removed, or a killed sync, may cause a conflict.
func TestNoAppliedLineDisappears(t *testing.T) {
	t.Parallel()
	requireFUSE(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			f, files := newFixture(t, testcluster.Start(t, "--sequencers", "1", "--indexers", "1")), tree{".gitignore": "sed*\n*.new\n"}
			m := &concurrentModel{random: rand.New(rand.NewPCG(uint64(seed), 1)), expectedSlots: map[string][]int{}}
			for index := range concurrentFileCount {
				path := fmt.Sprintf("d%d/file%d", index%2, index)
				files[path], m.expectedSlots[path] = formatSlots("free", 2*slotsPerRound*concurrentRoundCount), nil
			}
			f.SaveFiles("setup", files)
			m.mountProcess = f.startMount()
			faults := []string{"none", "outage", "kill of a command", "kill of the mount", "gc"}
			m.random.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
			for round := range concurrentRoundCount {
				m.runRound(2*slotsPerRound*round, faults[round%len(faults)])
			}
		})
	}
}

func (m *concurrentModel) runRound(firstSlot int, fault string) {
	m.T.Log("fault:", fault)
	// Each program starts in this directory, so none continues in a later mount with what it has read in this one.
	root, err := os.OpenRoot(m.directory)
	require.NoError(m.T, err)
	defer root.Close()
	isStrict := fault == "none" || fault == "outage" || fault == "kill of a command"
	commandContext, killCommands := context.WithCancel(m.T.Context())
	defer killCommands()
	ctx, stopPrograms := context.WithCancel(m.T.Context())
	defer stopPrograms()

	var programs sync.WaitGroup
	var mutex sync.Mutex
	var editErrors []error
	localSlots := map[string][]int{}
	for path := range m.expectedSlots {
		usesSed := m.random.IntN(2) == 0
		programs.Go(func() {
			// An editor that has run out of slots keeps rewriting its file.
			for count := 0; ctx.Err() == nil; count++ {
				slot := firstSlot + 2*min(count/4, slotsPerRound-1)
				err := m.editFile(root, path, slot, usesSed)
				mutex.Lock()
				if editErrors = append(editErrors, err); err == nil {
					localSlots[path] = append(localSlots[path], slot)
				}
				mutex.Unlock()
				time.Sleep(3 * time.Millisecond)
			}
		})
	}
	for _, arguments := range [][]string{{"sync"}, {"save", "--rebase"}} {
		programs.Go(func() {
			for ctx.Err() == nil {
				runContext := commandContext
				if runContext.Err() != nil {
					runContext = m.T.Context()
				}
				invocation := testcluster.Invocation{Arguments: arguments, Directory: m.directory, Environment: m.GetEnvironment()}
				_ = testcluster.NewCommandContext(runContext, m.T, invocation).Run() // a concurrent edit or the fault may fail it
			}
		})
	}
	faultIndex := m.random.IntN(slotsPerRound)
	for index := range slotsPerRound {
		m.saveOtherEdits(firstSlot + 2*index + 1)
		if time.Sleep(time.Duration(m.random.IntN(60)) * time.Millisecond); index == faultIndex {
			m.injectFault(fault, killCommands)
		}
	}
	stopPrograms()
	programs.Wait()
	if isStrict {
		require.NoError(m.T, errors.Join(editErrors...))
	} else if fault == "kill of the mount" {
		m.start()
	}
	m.settleEdits(localSlots, fault)
}

// editFile reads the file, and renames a changed copy over it.
func (m *concurrentModel) editFile(root *os.Root, path string, slot int, usesSed bool) error {
	if usesSed {
		command := exec.Command("sed", "-i", fmt.Sprintf("s/^free %d$/done %[1]d/", slot), path)
		command.Dir = m.directory
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err == nil {
		err = root.WriteFile(path+".new", []byte(fillSlot(string(content), slot)), 0o666)
	}
	if err != nil {
		return err
	}
	return root.Rename(path+".new", path)
}

// saveOtherEdits fills slot in every file, as another agent.
func (m *concurrentModel) saveOtherEdits(slot int) {
	ctx := testcluster.NewContext(m.T)
	agent, err := m.Store.OpenAgent(ctx, "other")
	require.NoError(m.T, err)
	defer agent.Close(ctx)
	for path := range m.expectedSlots {
		receipt, err := agent.Update(ctx, path, "", func(content []byte, _ bool) ([]byte, error) {
			return []byte(fillSlot(string(content), slot)), nil
		})
		require.NoError(m.T, err)
		require.Equal(m.T, client.StatusApplied, receipt.Status)
		m.expectedSlots[path] = append(m.expectedSlots[path], slot)
	}
}

func (m *concurrentModel) injectFault(fault string, killCommands func()) {
	switch fault {
	case "outage":
		resume := m.pauseCluster()
		time.Sleep(400 * time.Millisecond)
		resume()
	case "kill of a command":
		killCommands()
	case "kill of the mount":
		m.kill()
	case "gc":
		m.Run("gc", "--before", fmt.Sprint(m.GetHead()), "--force")
	}
}

// settleEdits discards the local side of each reported conflict, saves the rest, and checks the head.
func (m *concurrentModel) settleEdits(localSlots map[string][]int, fault string) {
	result := m.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: m.directory})
	require.Contains(m.T, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	changes := m.runCommand(0, "changes", "--json")
	for path := range m.expectedSlots {
		for line := range strings.Lines(changes) {
			if strings.Contains(line, path) && strings.Contains(line, `"conflict"`) {
				require.NotContains(m.T, []string{"none", "outage"}, fault, line)
				m.runCommand(0, "restore", path)
				delete(localSlots, path)
			}
		}
		m.expectedSlots[path] = append(m.expectedSlots[path], localSlots[path]...)
	}
	m.runCommand(0, "save", "--rebase")
	for path, slots := range m.expectedSlots {
		stored := m.Run("cat", path)
		require.Equal(m.T, stored, m.readFile(path))
		for _, slot := range slots {
			require.True(m.T, strings.Contains(stored, fmt.Sprintf("done %d\n", slot)), "%s lacks the edit of slot %d", path, slot)
		}
	}
}
