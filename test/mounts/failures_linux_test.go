package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKillLosesNoCompletedWrite(t *testing.T) {
	stored := campaigntest.GenerateManyFiles(400, "stored")
	f := startFixture(t, stored)
	mounted := f.startMount()
	index := 0
	for round := range 8 {
		// The kill arrives while a later file is being claimed or written.
		progress, lastPath := make(chan struct{}), make(chan string)
		go func() {
			for writeCount := 0; ; writeCount++ {
				path := fmt.Sprintf("d%02d/f%04d", index%20, index)
				if index++; writeCount == round || index == len(stored) {
					close(progress)
				}
				if appendToFile(mounted.getPath(path), "edit\n") != nil {
					lastPath <- path
					return
				}
				stored[path] += "edit\n"
			}
		}()
		<-progress
		mounted.kill()
		interruptedPath := <-lastPath
		mounted.start()
		actual := mounted.readTree()
		if actual[interruptedPath] == stored[interruptedPath]+"edit\n" {
			stored[interruptedPath] += "edit\n"
		}
		require.Equal(t, stored, actual)
	}
	mounted.runCommand(0, "save")
	require.Equal(t, stored, f.startMount().readTree())
}

func appendToFile(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString(text)
	return err
}

func TestRemountKeepsPositionAndEdits(t *testing.T) {
	f := startFixture(t, tree{"edited": fiveLines, "deleted": "1", "other": "1"})
	mounted := f.startMount()
	mounted.runScript("sed -i s/1/one/ edited; rm deleted; echo new >added")
	expected := mounted.readTree()
	position := f.SaveFiles("other", tree{"other": "2", "edited": fiveLines + "6\n"})
	mounted.stop()
	require.Contains(t, mounted.start(), "ready at position 1:")
	require.Equal(t, expected, mounted.readTree())
	mounted.kill()
	mounted.start("--at", position)
	require.Equal(t, tree{"edited": "one\n2\n3\n4\n5\n6\n", "added": "new\n", "other": "2"}, mounted.readTree())
}

func TestCommandsSeeDirtyMappedPages(t *testing.T) {
	f := startFixture(t, tree{"mapped": fiveLines})
	mounted := f.startMount()
	file, err := os.OpenFile(mounted.getPath("mapped"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(fiveLines), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	mapping[0] = 'a'
	mounted.runCommand(0, "save")
	require.Equal(t, "a\n2\n3\n4\n5\n", f.Run("cat", "mapped"))

	mapping[0] = 'b'
	f.SaveFiles("other", tree{"mapped": "a\n2\n3\n4\nfive\n"})
	require.Contains(t, f.RunIn(mounted.directory, exitConflict, "sync").Stderr, "open for writing")
	mapping[2] = 'c'
	require.NoError(t, unix.Munmap(mapping))
	mounted.runCommand(0, "sync")
	require.Equal(t, "b\nc\n3\n4\nfive\n", mounted.readFile("mapped"))
}

func TestReaderSeesWritesAfterClaim(t *testing.T) {
	f := startFixture(t, tree{"log": "first\n"})
	require.Equal(t, "first\nsecond\n", f.startMount().runScript("exec 3<log; echo second >>log; cat <&3"))
}

func TestUnreachableClusterGivesIOErrors(t *testing.T) {
	f := startFixture(t, tree{"listed/unread": "content", "unlisted/file": "content", "edited": "1"})
	mounted := f.newMount(t.TempDir())
	mounted.prepareCommand = func(command *exec.Cmd) { command.Env = append(command.Env, "CUTLOG_CACHE_BYTES=0") }
	mounted.start("--timeout", "2s")
	require.FileExists(t, mounted.getPath("listed/unread"))
	mounted.writeFile("edited", "2")
	f.KillAll()

	failures := make(chan error)
	accesses := []func() error{
		func() error { _, err := os.ReadFile(mounted.getPath("listed/unread")); return err },
		func() error { _, err := os.Stat(mounted.getPath("unlisted/file")); return err },
		func() error { _, err := os.ReadDir(mounted.getPath("unlisted")); return err },
		func() error { return appendToFile(mounted.getPath("listed/unread"), "more") },
	}
	for _, access := range accesses {
		go func() { failures <- access() }()
	}
	for range accesses {
		require.ErrorIs(t, <-failures, syscall.EIO)
	}
	require.Equal(t, "modified edited\n", mounted.runCommand(0, "changes"))

	f.Resume()
	testcluster.WaitUntil(t, func() error { return accesses[2]() })
	testcluster.WaitUntil(t, func() error { return accesses[0]() })
	require.Equal(t, tree{"listed/unread": "content", "unlisted/file": "content", "edited": "2"}, mounted.readTree())
}

func TestMountWorksWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("every other test of this package runs without root")
	}
	const nobody = 65534
	f := startFixture(t, tree{"d/file": "1\n", "locked/edited": "1\n", "locked/inner/file": "1\n"})
	if info, err := os.Stat("/dev/fuse"); err != nil || info.Mode()&0o006 != 0o006 {
		t.Skip("only root may open /dev/fuse")
	}
	home := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(home), 0o755))
	require.NoError(t, os.Chown(home, nobody, nobody))
	binary := filepath.Join(home, "cutlog")
	require.NoError(t, exec.Command("cp", testcluster.GetBinary(t), binary).Run())
	mounted := f.newMount(filepath.Join(home, "work"))
	mounted.prepareCommand = func(command *exec.Cmd) {
		command.Path, command.Dir, command.Env = binary, home, append(command.Env, "CUTLOG_CACHE_DIR="+filepath.Join(home, "cache"))
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	runScript := func(script string) {
		command := f.newScriptCommand(home, "cd work; "+script)
		mounted.prepareCommand(command)
		command.Path, command.Args[len(command.Args)-1] = "/bin/sh", binary
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	mounted.start()
	runScript("echo 2 >>d/file; chmod 444 d/file; cp d/file d/copy")
	// A directory's permissions restrict programs, and not the download of its files.
	runScript(`chmod 555 locked; echo 2 >>locked/edited; chmod -R a-w locked; chmod 0 locked; chmod 555 locked; mkdir -m 500 made
		for path in locked/new locked/inner/new made/new; do if touch $path; then exit 1; fi; done
		test "$(stat -c %a locked made | xargs)" = "555 500"; chmod u+w made; touch made/new`)
	mounted.kill()
	mounted.start()
	runScript("cutlog save --rebase; cutlog sync")
	require.Equal(t, "1\n2\n", f.Run("cat", "d/copy"))
	require.Equal(t, "1\n2\n", f.Run("cat", "locked/edited"))
	mounted.stop()
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.False(t, strings.Contains(string(mounts), mounted.directory))
}

func TestRemovedContentGivesIOErrors(t *testing.T) {
	t.Parallel()
	requireFUSE(t)
	f := newFixture(t, testcluster.Start(t, "--sequencers", "1", "--indexers", "1"))
	f.SaveFiles("setup", tree{"listed/redacted": "secret", "listed/kept": "1", "unlisted/file": "1", "edited": fiveLines})
	mounted := f.startMount()
	mounted.writeFile("edited", "own\n"+fiveLines)
	f.SaveFiles("other", tree{"listed/redacted": "public"})
	f.Run("redact", "listed/redacted", "--from", "1", "--to", "1", "--force")
	_, err := os.ReadFile(mounted.getPath("listed/redacted"))
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, "1", mounted.readFile("listed/kept"))

	f.Run("gc", "--before", f.SaveFiles("other", tree{"unlisted/file": "2"}), "--force")
	f.SaveFiles("other", tree{"edited": fiveLines + "other\n"})
	_, err = os.Stat(mounted.getPath("unlisted/file"))
	require.ErrorIs(t, err, syscall.EIO)
	mounted.stop()
	require.Contains(t, mounted.stderr.String(), "run `cutlog sync`")
	mounted.start()
	mounted.runCommand(0, "save", "--rebase")
	require.Equal(t, tree{
		"listed/redacted": "public", "listed/kept": "1", "unlisted/file": "2", "edited": "own\n" + fiveLines + "other\n",
	}, mounted.readTree())
}
