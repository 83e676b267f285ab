package syncs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func TestSyncLeavesAFileThatIsOpenForWriting(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"replaced": "a\nb\nc\n", "deleted": "a\n", "read": "a\n"})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"replaced": "A\nb\nc\n", "deleted": absent, "read": "A\n"})
	openFile := func(name string, flag int) *os.File {
		file, err := os.OpenFile(filepath.Join(directory, name), flag, 0)
		require.NoError(t, err)
		return file
	}
	defer openFile("read", os.O_RDONLY).Close()
	writers := []*os.File{openFile("replaced", os.O_WRONLY|os.O_APPEND), openFile("deleted", os.O_WRONLY|os.O_APPEND)}
	root, err := os.OpenRoot(directory)
	require.NoError(t, err)
	defer root.Close()
	if _, err := localfs.IsOpenForWriting(root, "replaced"); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the file system has no leases")
	}

	require.Equal(t, 2, strings.Count(f.RunIn(directory, exitConflict, "sync").Stderr, "open for writing"))
	for _, file := range writers {
		_, err := file.WriteString("own\n")
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "deleted: changed here but deleted in the store")
	require.Equal(t, tree{"replaced": "A\nb\nc\nown\n", "deleted": "a\nown\n", "read": "A\n"}, gittest.ReadTree(t, directory))
}

func TestWarningAboutAPreservedFileSurvivesAFailedSync(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "old\n"})
	directory := f.CreateCheckout()
	// The sweep preserves the edited file of second 1, and then fails to list second 2.
	displaced := filepath.Join(directory, localfs.StateDirectory, "displaced")
	campaigntest.EditFiles(t, displaced, tree{"1/" + strings.Repeat("0", 64) + "-NAME-file": "late\n", "2": ""})
	f.RunIn(directory, 1, "sync")
	campaigntest.EditFiles(t, displaced, tree{"2": absent})

	require.Contains(t, f.RunIn(directory, 0, "sync").Stderr, "file: a process wrote to the old file")
	require.FileExists(t, filepath.Join(directory, localfs.StateDirectory, "preserved", "NAME"))
	require.Empty(t, f.RunIn(directory, 0, "sync").Stderr)
}

// appendLine keeps the file open for delay before it writes.
func appendLine(path, line string, delay time.Duration) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	time.Sleep(delay)
	_, err = file.WriteString(line + "\n")
	return err
}

func TestAppendsThatRaceWithSyncsAreNeverLost(t *testing.T) {
	const writerCount, syncCount = 8, 40
	f := startFixture(t)
	for _, firstLine := range []string{"one", "two"} {
		files := tree{}
		for index := range writerCount {
			files[fmt.Sprint(index)] = firstLine + "\nb\nc\n"
		}
		f.SaveFiles("setup", files)
	}
	directory := f.CreateCheckout()
	var writers errgroup.Group
	var lineCount atomic.Int64
	var isDone atomic.Bool
	for index := range writerCount {
		writers.Go(func() (err error) {
			for delay := time.Duration(index*index) * time.Millisecond; err == nil && !isDone.Load(); time.Sleep(delay + 5*time.Millisecond) {
				err = appendLine(filepath.Join(directory, fmt.Sprint(index)), fmt.Sprint("line ", lineCount.Add(1)), delay)
			}
			return err
		})
	}
	defer isDone.Store(true)
	for index := range syncCount {
		result := f.Invoke(testcluster.Invocation{Arguments: []string{"sync", "--at", fmt.Sprint(1 + index%2)}, Directory: directory})
		require.Contains(t, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	}
	isDone.Store(true)
	require.NoError(t, writers.Wait())

	lines := map[string]bool{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Base(filepath.Dir(path)) == "staging" {
			return err
		}
		content, err := os.ReadFile(path)
		for line := range strings.Lines(string(content)) {
			if strings.HasPrefix(line, "line ") {
				lines[line] = true
			}
		}
		return err
	}))
	require.Zero(t, int(lineCount.Load())-len(lines), "lost lines, of %d", lineCount.Load())
}
