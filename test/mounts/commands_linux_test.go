package mounts

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const fiveLines = "1\n2\n3\n4\n5\n"

func TestMountShowsEachPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	trees := []tree{campaigntest.GenerateTree(random)}
	f := startFixture(t, trees[0])
	positions := []string{"1"}
	for index := range 6 {
		trees = append(trees, campaigntest.GenerateTree(random))
		positions = append(positions, f.ReplaceTree(trees[index], trees[index+1]))
	}
	mounted := f.startMount("--at", "1", "--read-only")
	for _, index := range append([]int{0}, random.Perm(len(trees))...) {
		mounted.runCommand(0, "sync", "--at", positions[index])
		require.Equal(t, campaigntest.DescribeCheckout(trees[index]), mounted.readTree())
	}
	require.ErrorIs(t, os.WriteFile(mounted.getPath("always"), nil, 0o666), syscall.EROFS)
	mounted.stop()
	require.Contains(t, mounted.start("--read-only"), fmt.Sprintf("ready at position %d:", f.GetHead()))
}

func TestShellToolsEditAndSave(t *testing.T) {
	f := startFixture(t, tree{
		".gitignore": "*.o\n", "a/edited": "old\n", "a/kept": "kept\n", "a/tool": "#!/bin/sh\necho ran\n", "moved/x/y": "y\n", "moved/z": "z\n",
		"removed/x/y": "y\n", "link": "symlink:a/kept", "lazy/file": "lazy\n",
	})
	mounted := f.startMount()
	require.Equal(t, "kept\nran\n", mounted.runScript(`cat link; sed -i s/old/new/ a/edited; echo more >>a/edited; chmod +x a/tool; a/tool
		mv moved renamed; rm -r removed; mkdir -p b/c; cp a/kept b/c/copy; touch a/ignored.o; ln -sf a/edited link; ! test -e removed`))
	require.Equal(t, "modified a/edited\nmodified a/tool\nadded    b/c/copy\nmodified link\ndeleted  moved/x/y\ndeleted  moved/z\n"+
		"deleted  removed/x/y\nadded    renamed/x/y\nadded    renamed/z\n", mounted.runCommand(0, "changes"))
	require.Contains(t, mounted.runCommand(0, "changes", "--patch"), "-old\n+new\n+more\n")
	require.Equal(t, "restored removed/x/y\n", mounted.runCommand(0, "restore", "removed", "lazy"))
	require.Equal(t, "nothing to save\n", mounted.runCommand(0, "save", "lazy/file"))
	mounted.runScript("cd a; cutlog save; rm ignored.o")
	require.Equal(t, gittest.ReadTree(t, f.CreateCheckout()), mounted.readTree())
	require.Empty(t, mounted.runCommand(0, "changes"))
}

func TestSyncInvalidatesKernelCaches(t *testing.T) {
	f := startFixture(t, tree{"d/changed": "old\n", "d/kept": "kept\n", "d/deleted": "x", "gone/file": "x", "type": "file"})
	mounted := f.startMount()
	mounted.readTree()
	absentPaths := []string{"d/new", "new/file"}
	for index := range 300 { // more than the mount remembers
		absentPaths = append(absentPaths, fmt.Sprint("d/absent", index))
	}
	next := tree{"d/changed": "longer content\n", "d/deleted": absent, "gone/file": absent, "type": absent, "type/file": "x"}
	for _, path := range absentPaths {
		require.NoFileExists(t, mounted.getPath(path))
		next[path] = "new"
	}
	reader, err := os.Open(mounted.getPath("d/changed"))
	require.NoError(t, err)
	defer reader.Close()
	mounted.runScript("touch -r d/kept kept-time; touch built")
	f.SaveFiles("other", next)

	require.Equal(t, mounted.getPath("d")+"\n", mounted.runScript("cd d; cutlog sync >../log; /bin/pwd"))
	for _, path := range absentPaths {
		require.Equal(t, "new", mounted.readFile(path))
	}
	require.Equal(t, "longer content\n", mounted.readFile("d/changed"))
	require.Equal(t, "x", mounted.readFile("type/file"))
	require.NoFileExists(t, mounted.getPath("d/deleted"))
	require.NoDirExists(t, mounted.getPath("gone"))
	buffer := make([]byte, 64)
	count, _ := reader.Read(buffer)
	require.Equal(t, "old\n", string(buffer[:count]))
	// make(1) has to rebuild exactly what depends on a changed file, also after a sync back.
	require.Equal(t, "d/changed\n", mounted.runScript("find d/changed d/kept -newer kept-time -newer built"))
	require.Equal(t, "d/changed\n", mounted.runScript("rm log; touch built; cutlog sync --at 1 >/dev/null; find d/changed -newer built"))
}

// With this many cached directories, the mount finds the changed ones from the differences.
func TestSyncAfterAWalkInvalidatesChangedDirectories(t *testing.T) {
	expected := tree{}
	for index := range 600 {
		expected[fmt.Sprintf("%d/%d/file", index%20, index)] = "old"
	}
	f := startFixture(t, expected)
	mounted := f.startMount()
	require.Equal(t, expected, mounted.readTree())
	require.NoFileExists(t, mounted.getPath("2/2/added"))
	f.SaveFiles("other", tree{"1/1/file": "new", "2/2/added": "new", "3/3/file": absent})
	expected["1/1/file"], expected["2/2/added"] = "new", "new"
	delete(expected, "3/3/file")
	mounted.runCommand(0, "sync")
	require.Equal(t, "newnew", mounted.readFile("1/1/file")+mounted.readFile("2/2/added"))
	require.NoDirExists(t, mounted.getPath("3/3"))
	require.Equal(t, expected, mounted.readTree())
}

func TestSyncKeepsTheWorkingDirectory(t *testing.T) {
	f := startFixture(t, tree{"a/b/file": "1", "a/c/file": "1"})
	mounted := f.startMount()
	f.SaveFiles("other", tree{"a/b/file": absent, "a/c/file": absent})
	require.Equal(t, "b\n", mounted.runScript("cd a/b; cutlog sync >/dev/null; cutlog changes; ls . >/dev/null; ls .."))
}

func TestAssertReadLosesIfAReadFileChanged(t *testing.T) {
	f := startFixture(t, tree{"d/read": "1", "d/unread": "1", "edited": "1"})
	mounted := f.startMount()
	mounted.readFile("d/read")
	mounted.writeFile("edited", "2")
	mounted.kill()
	mounted.start()
	f.SaveFiles("other", tree{"d/read": "2"})
	for _, flags := range [][]string{{"--assert-read"}, {"--assert-read", "--rebase"}, {"--assert", "d"}} {
		result := f.RunIn(mounted.directory, exitConflict, append([]string{"save"}, flags...)...)
		require.Contains(t, result.Stdout+result.Stderr, "d/read")
	}
	mounted.runCommand(0, "sync")
	f.SaveFiles("other", tree{"d/unread": "2"})
	mounted.runCommand(0, "save", "--assert-read")

	// The save has started a new set of reads.
	f.SaveFiles("other", tree{"d/read": "3"})
	mounted.writeFile("edited", "3")
	mounted.runCommand(0, "save", "--assert-read")
	mounted.readFile("d/read")
	mounted.writeFile("edited", "4")
	mounted.runCommand(exitConflict, "save", "--assert-read")
	require.Contains(t, f.RunIn(f.CreateCheckout(), 1, "save", "--assert-read").Stderr, "only in a mount")
}

func TestSyncDoesNotHideAChangeOfAReadFile(t *testing.T) {
	f := startFixture(t, tree{"lazy": "1", "claimed": "1", "deleted": "1", "read-again": "1", "own": "1", "edited": "1"})
	mounted := f.startMount()
	mounted.runScript("touch claimed; cat lazy claimed deleted read-again own; echo 2 >own; cutlog save own; echo 2 >edited")
	f.SaveFiles("other", tree{"lazy": "2", "claimed": "2", "deleted": absent, "read-again": "2"})
	mounted.runScript("cutlog sync; cat read-again")
	output := f.RunIn(mounted.directory, exitConflict, "save", "--assert-read").Stderr
	require.Equal(t, []string{"claimed: v", "deleted: v", "lazy: v"}, regexp.MustCompile(`\S+: v`).FindAllString(output, -1), output)
	mounted.runCommand(0, "save", "--assert-read")
}

func TestSyncWithholdsFilesThatLazyRulesExpose(t *testing.T) {
	f := startFixture(t, tree{"a/.gitignore": ".env\n", "a/b/file": "1"})
	mounted := f.startMount()
	mounted.writeFile("a/b/.env", "secret one")
	mounted.writeFile("nested/.git/HEAD", "ref")
	mounted.writeFile("nested/private", "secret two")
	f.SaveFiles("other", tree{"a/.gitignore": absent, "nested/deep/stored": "1"})
	mounted.runCommand(0, "sync")
	require.Equal(t, "nothing to save\n", mounted.runCommand(0, "save"))

	mounted.writeFile("a/b/notes", "1")
	mounted.runScript("echo notes >>.cutlog/exclude")
	require.Empty(t, mounted.runCommand(0, "changes"))
}

func TestRevertWritesIntoLazyFiles(t *testing.T) {
	f := startFixture(t, tree{"d/file": fiveLines})
	position := f.SaveFiles("other", tree{"d/file": "edited", "e/added": "1"})
	mounted := f.startMount()
	mounted.readTree()
	mounted.runCommand(0, "revert", position, "--no-commit")
	require.Equal(t, tree{"d/file": fiveLines}, mounted.readTree())
}

func TestMountRefusesUnsuitableDirectories(t *testing.T) {
	f := startFixture(t, tree{"file": "1"})
	mounted, occupied := f.startMount(), t.TempDir()
	gittest.WriteFile(t, occupied, "mine", "1")
	for directory, cause := range map[string]string{
		mounted.directory: "already mounted", occupied: "not empty", f.CreateCheckout(): "is a checkout",
	} {
		require.Contains(t, f.RunIn("/", 1, "mount", directory).Stderr, cause)
	}
	require.Contains(t, f.RunIn("/", 1, "import", mounted.directory).Stderr, "inside a mount")
	mounted.stop()
	require.Contains(t, f.RunIn(mounted.directory, 1, "changes").Stderr, "run `cutlog mount ")
	require.Contains(t, f.RunIn("/", 1, "checkout", mounted.directory).Stderr, "cutlog mount")
}

func TestMountWithoutFUSENamesCheckout(t *testing.T) {
	f := startFixture(t, tree{"file": "1"})
	unshare := testcluster.FindProgram(t, "unshare")
	if err := exec.Command(unshare, "--mount", "true").Run(); err != nil {
		t.Skip("no mount namespace: ", err)
	}
	// The device is missing in the first case, and unusable in the second.
	for _, setup := range []string{"mount -t tmpfs none /dev", "mount --bind /dev/null /dev/fuse"} {
		directory := t.TempDir()
		command := f.newScriptCommand(directory, setup+"; cutlog mount work || cutlog checkout work")
		command.Path, command.Args = unshare, append([]string{"unshare", "--mount"}, command.Args...)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, "FUSE is not available.*`cutlog checkout`", string(output))
		require.Equal(t, tree{"work/file": "1"}, gittest.ReadTree(t, directory))
	}
}
