package mounts

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	seedCount = flag.Int("seeds", 3, "the number of seeds of TestMountAgreesWithCheckout")
	firstSeed = flag.Int("first-seed", 0, "the first of those seeds")
)

const modelStepCount = 120

// model gives the same steps to a mount and a checkout, each with a cluster of its own. Their positions stay equal.
type model struct {
	t       *testing.T
	random  *rand.Rand
	mounted *mountProcess
	// clusters and directories have the mount first.
	clusters    [2]*fixture
	directories [2]string
	writeCount  int
}

func TestMountAgreesWithCheckout(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), clusters: [2]*fixture{startCluster(t), startCluster(t)}}
			for range 25 {
				m.changeStore()
			}
			m.mounted = m.clusters[0].startMount()
			m.directories = [2]string{m.mounted.directory, m.clusters[1].CreateCheckout()}
			for range modelStepCount {
				m.runStep()
			}
			m.runCommand("sync")
			m.runCommand("save", "--resolved", ".", "--allow-deletions")
			m.compareTrees()
			require.Equal(t, m.readStore(1), m.readStore(0))
		})
	}
}

func (m *model) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 48:
		m.editDirectories()
	case choice < 68:
		m.changeStore()
	case choice < 76:
		m.runCommand("sync")
	case choice < 78:
		m.runCommand("sync", "--at", fmt.Sprint(1+m.random.Uint64N(m.clusters[1].GetHead())))
	case choice < 88:
		m.runCommand(m.drawSaveArguments()...)
	case choice < 91:
		m.runCommand("restore", m.drawExistingPath())
	case choice < 93:
		m.t.Log("kill the mount")
		m.mounted.kill()
		m.mounted.start()
	case choice < 96:
		m.interruptSync()
	default:
		m.compareTrees()
	}
}

func (m *model) drawSaveArguments() []string {
	return [][]string{
		{"save"}, {"save", "--rebase"}, {"save", "--resolved", ".", "--allow-deletions"}, {"save", m.drawExistingPath()},
		{"save", "--assert", m.drawExistingPath()},
	}[m.random.IntN(5)]
}

// drawPath draws from few names, so that files, directories and ignore rules collide.
func (m *model) drawPath() (drawn string) {
	for range m.random.IntN(3) {
		drawn = path.Join(drawn, []string{"a", "b", "c"}[m.random.IntN(3)])
	}
	return path.Join(drawn, []string{"a", "x", "y", "z", "x.log", "y.log", ".gitignore"}[m.random.IntN(7)])
}

// drawExistingPath returns a file or a directory of the checkout, which does not make the mount look up anything.
func (m *model) drawExistingPath() string {
	paths := slices.Sorted(maps.Keys(gittest.ReadTree(m.t, m.directories[1])))
	return m.drawPathOrParent(paths)
}

func (m *model) drawPathOrParent(paths []string) string {
	if len(paths) == 0 {
		return m.drawPath()
	}
	drawn := paths[m.random.IntN(len(paths))]
	if parent := path.Dir(drawn); parent != "." && m.random.IntN(5) == 0 {
		return parent
	}
	return drawn
}

// drawContent replaces one line of previous, so that most edits merge.
func (m *model) drawContent(filePath, previous string) string {
	m.writeCount++
	if path.Base(filePath) == ".gitignore" {
		return []string{"*.log\n", "x.log\n", "c/\n", "!y.log\n"}[m.random.IntN(4)]
	}
	lines := strings.SplitAfter(previous, "\n")
	if len(lines) < 12 {
		lines = strings.SplitAfter("1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n11\n12", "\n")
	}
	lines[m.random.IntN(len(lines)-1)] = fmt.Sprintf("edit %d\n", m.writeCount)
	return strings.Join(lines, "")
}

func (m *model) readStore(side int) tree {
	files, cluster := tree{}, m.clusters[side]
	for file, err := range cluster.Store.NewSnapshot(cluster.GetHead()).ReadTree(testcluster.NewContext(m.t), "") {
		require.NoError(m.t, err)
		if files[file.Path] = string(file.Content); file.Mode != client.ModeFile {
			files[file.Path] = file.Mode.String() + ":" + string(file.Content)
		}
	}
	return files
}

// changeStore edits, adds, deletes or renames a file or a directory, and deletes what collides with the result.
func (m *model) changeStore() {
	stored, files := m.readStore(1), tree{}
	source, target, choice := m.drawPathOrParent(slices.Sorted(maps.Keys(stored))), m.drawPath(), m.random.IntN(10)
	if _, isFile := stored[source]; choice < 3 && isFile {
		target = source
	}
	for storedPath, description := range stored {
		if suffix, isSource := strings.CutPrefix(storedPath+"/", source+"/"); isSource && choice >= 7 {
			if files[storedPath] = absent; choice == 9 && !overlaps(source, target) {
				files[path.Join(target, suffix)] = description
			}
		}
	}
	if len(files) == 0 {
		files[target] = m.drawContent(target, stored[target])
	}
	for storedPath := range stored {
		for written, description := range files {
			if description != absent && written != storedPath && overlaps(written, storedPath) {
				files[storedPath] = absent
			}
		}
	}
	m.t.Logf("store: %q", files)
	for _, cluster := range m.clusters {
		cluster.SaveFiles("other", files)
	}
}

func overlaps(left, right string) bool {
	return strings.HasPrefix(left+"/", right+"/") || strings.HasPrefix(right+"/", left+"/")
}

func (m *model) editDirectories() {
	existing, drawn := m.drawExistingPath(), m.drawPath()
	previous, _ := os.ReadFile(filepath.Join(m.directories[1], existing)) // empty for a directory
	edited, added := []byte(m.drawContent(existing, string(previous))), []byte(m.drawContent(drawn, ""))
	operations := []struct {
		name string
		run  func(existing, drawn string) error
	}{
		{"write", func(existing, _ string) error { return os.WriteFile(existing, edited, 0o666) }},
		{"replace", func(existing, _ string) error {
			defer os.Remove(existing + ".new")
			_ = os.WriteFile(existing+".new", edited, 0o666) // the rename then fails
			return syscall.Rename(existing+".new", existing)
		}},
		{"add", func(_, drawn string) error {
			_ = os.MkdirAll(filepath.Dir(drawn), 0o777) // the write then fails
			return os.WriteFile(drawn, added, 0o666)
		}},
		{"remove", func(existing, _ string) error { return os.RemoveAll(existing) }},
		{"rename", syscall.Rename},
		{"chmod", func(existing, _ string) error { return os.Chmod(existing, 0o755) }},
		{"rmdir", func(existing, _ string) error { return syscall.Rmdir(existing) }},
	}
	operation := operations[m.random.IntN(len(operations))]
	var outcomes [2]string
	for side, directory := range m.directories {
		err := operation.run(filepath.Join(directory, existing), filepath.Join(directory, drawn))
		outcomes[side] = strings.ReplaceAll(fmt.Sprint(err), directory, "")
	}
	m.t.Log(operation.name, existing, drawn, outcomes[1])
	require.Equal(m.t, outcomes[1], outcomes[0])
}

// variableText is the agent's name, and the counts of a sync, which in a mount leave out the lazy files.
var variableText = regexp.MustCompile(`checkout-[a-z0-9]{12}|[0-9]+ written, [0-9]+ deleted`)

func (m *model) runCommand(arguments ...string) {
	var results [2]testcluster.Result
	for side, directory := range m.directories {
		result := m.clusters[side].Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
		result.Stdout = variableText.ReplaceAllString(result.Stdout, "")
		result.Stderr = variableText.ReplaceAllString(strings.ReplaceAll(result.Stderr, directory, ""), "")
		results[side] = result
	}
	m.t.Logf("%q: %+v", arguments, results[1])
	require.Equal(m.t, results[1], results[0])
	if arguments[0] != "changes" {
		m.runCommand("changes")
	}
}

// interruptSync kills the mount during a sync, or the sync itself. The checkout's sync is not interrupted.
func (m *model) interruptSync() {
	killsMount, delay := m.random.IntN(2) == 0, time.Duration(m.random.IntN(60))*time.Millisecond
	m.t.Log("interrupt a sync", killsMount, delay)
	command := testcluster.NewCommand(m.t, testcluster.Invocation{
		Arguments: []string{"sync"}, Directory: m.mounted.directory, Environment: m.mounted.GetEnvironment(),
	})
	require.NoError(m.t, command.Start())
	if time.Sleep(delay); killsMount {
		m.mounted.kill()
	} else {
		_ = command.Process.Kill() // it may have ended
	}
	_ = command.Wait()
	if killsMount {
		m.mounted.start()
	}
	for side, directory := range m.directories {
		result := m.clusters[side].Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory})
		require.Contains(m.t, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	}
	m.runCommand("changes")
}

func (m *model) compareTrees() {
	require.Equal(m.t, gittest.ReadTree(m.t, m.directories[1]), m.mounted.readTree())
}
