package gitrules

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

type treeEntry struct {
	name, content string
	// mode 0 is a directory.
	mode change.Mode
}

func (e treeEntry) validate() error {
	if e.mode == 0 {
		return ValidateFile("parent/"+e.name+"/child", change.ModeFile, nil)
	}
	return ValidateFile("parent/"+e.name, e.mode, []byte(e.content))
}

// runFsck puts each entry in a tree of its own, and reports for each whether `git fsck --strict` objects to it.
func runFsck(t *testing.T, entries []treeEntry) (isReported []bool) {
	repository := gittest.InitRepository(t)
	var blobs, subtrees, trees strings.Builder
	for _, entry := range entries {
		fmt.Fprintf(&blobs, "blob\nmark :1\ndata %d\n%s\nget-mark :1\n", len(entry.content), entry.content)
	}
	blobIDs := strings.Fields(gittest.RunGitWithInput(t, repository, blobs.String(), "fast-import", "--quiet"))
	for _, blobID := range blobIDs {
		fmt.Fprintf(&subtrees, "100644 blob %s\tchild\n\n", blobID)
	}
	objectIDs := strings.Fields(gittest.RunGitWithInput(t, repository, subtrees.String(), "mktree", "--batch"))
	for index, entry := range entries {
		if entry.mode == change.ModeSubmodule {
			objectIDs[index] = entry.content
		} else if entry.mode != 0 {
			objectIDs[index] = blobIDs[index]
		}
		mode := []string{"040000 tree", "100644 blob", "100755 blob", "120000 blob", "160000 commit"}[entry.mode]
		fmt.Fprintf(&trees, "%s %s\t%s\x00\x00", mode, objectIDs[index], entry.name)
	}
	treeIDs := strings.Fields(gittest.RunGitWithInput(t, repository, trees.String(), "mktree", "--batch", "-z"))
	output, _ := gittest.NewGitCommand(repository, "fsck", "--strict", "--no-dangling").CombinedOutput()
	reportedIDs := map[string]bool{}
	for _, match := range regexp.MustCompile(`error in \w+ (\w+)`).FindAllStringSubmatch(string(output), -1) {
		reportedIDs[match[1]] = true
	}
	require.Greater(t, len(reportedIDs), len(entries)/10, "%s", output)
	for index := range entries {
		isReported = append(isReported, reportedIDs[treeIDs[index]] || reportedIDs[objectIDs[index]])
	}
	return isReported
}

func selectText(random *rand.Rand, choices ...string) string {
	return choices[random.IntN(len(choices))]
}

func TestNamesAreRefusedExactlyWhenFsckReportsThem(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	var entries []treeEntry
	for index := range 2000 {
		name := selectText(random, "", "", "", "", "\u200c", "a", `a\`, `a:b\`, " ") +
			selectText(random, ".git", ".GiT", "git~1", "GIT~2", ".g\u200dit", ".gitmodules", ".GITmodules", ".gitmodule\u017f", "gitmod~1",
				"GITMOD~4", "gitmod~5", "gi7eba~9", "gi7eb~10", "gi7e~010", "~1000000", ".git\ufeffmodules", ".gitattributes", "gitatt~2",
				"GI7D29~7", "gi7d2~1x", ".gitignore", ".mailmap", ".github") +
			selectText(random, "", "", "", "", ".", " .", ":stream", "\u206f", "\xff", "\uffff", `\a`, "x", ". x")
		entries = append(entries, treeEntry{name, fmt.Sprintf("a%039x", index), change.Mode(random.IntN(5))})
	}
	for index, isReported := range runFsck(t, entries) {
		require.Equal(t, isReported, entries[index].validate() != nil, "%+q", entries[index])
	}
}

func generateModulesFile(random *rand.Rand) string {
	content := selectText(random, `[submodule "a"]`, `[submodule "a"]`, `[submodule "a"]`, `[SubModule.a]`,
		`[submodule	"a\"b"] #`, `[other]`,
		`[submodule ""]`, `[submodule "a/\../b"]`, `[submodule "..\\a"]`, `[submodule "a" ]`, `[submodule...]`) +
		selectText(random, "\n", "\r\n", " ") +
		selectText(random, "url", "url", "URL", "path", "update", "x-1") + selectText(random, "=", " = ")
	for range 1 + random.IntN(4) {
		content += selectText(random, "-", "!", "../", "./", `..\\`, "/", ":", "host", "https://", "http::", "git://", "%0a", `\n`,
			`\q`, `"`, `""`, "\\\n", " ", "#", "@", "none", "\n", "\r")
	}
	return content
}

func TestContentIsRefusedExactlyWhenFsckReportsIt(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 2))
	longLine := strings.Repeat("x", 5000)
	entries := []treeEntry{
		{".gitattributes", "a\n" + longLine[:2048], change.ModeFile}, {".gitattributes", "a\x00\n" + longLine, change.ModeFile},
	}
	for _, lines := range []string{
		"{{ template }}", "<<<<<<< ours", "{{\nurl = -x", "url = -x\n{{", "path", "url", "branch", "update", "update = often",
		"shallow = 1k", "[submodule] fetchJobs = -1", "x = a\x00b", "#\x00\nurl = -x", "\x00\nurl = -x", "url = ./a\x00%0a",
		"[submodule \"..\x00\"] x", "[submodule \"a.url\x00\"] x = -x", `[submodule "` + longLine + `"] path = a`,
	} {
		entries = append(entries, treeEntry{".gitmodules", "[submodule \"a\"]\n" + lines, change.ModeFile})
	}
	for range 4000 {
		entries = append(entries, treeEntry{".gitmodules", generateModulesFile(random), change.ModeFile})
	}
	for index, isReported := range runFsck(t, entries) {
		// Later versions of git refuse more HTTP URLs, and the rules follow them.
		if entry := entries[index]; isReported || !strings.Contains(entry.content, "http") {
			assert.Equal(t, isReported, entry.validate() != nil, "%.200q", entry.content)
		}
	}
}

func TestUsualContentIsAccepted(t *testing.T) {
	for _, address := range []string{
		"https://example.com/a/b.git", "https://user:p%40ss@example.com:8443/a%20b?x#y", "git@example.com:a/b.git",
		"../../a/b.git", "./a", "/srv/a",
		"ssh://git@example.com:22/a", "git://example.com/a", "http://[::1]/a", `"C:\\a b"`, "file:///a",
	} {
		content := "\ufeff# comment\r\n[submodule \"lib/a.b..c\"]\r\n\tpath = lib/a ; comment\r\n\turl = " + address +
			"\r\n\tupdate = rebase \r\n\tshallow\r\n\tbranch = .\r\n\tfetchRecurseSubmodules = on-\\\r\ndemand"
		require.NoError(t, ValidateFile(".gitmodules", change.ModeFile, []byte(content)))
	}
	require.NoError(t, ValidateFile(".gitmodules", change.ModeFile, nil))
	require.NoError(t, ValidateFile(".gitattributes", change.ModeFile, []byte(strings.Repeat("x", 2047)+"\n* text\n")))
}

// Only the root's .gitmodules is read by other commands than fsck.
func TestRootModulesFileIsRefusedExactlyWhenGitExitsOnIt(t *testing.T) {
	t.Parallel()
	repository := gittest.InitRepository(t)
	gittest.RunGit(t, repository, "update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("ab", 20)+",a")
	gittest.RunGit(t, repository, "commit", "--quiet", "--message", "Add a submodule")
	gittest.RunGit(t, repository, "reset", "--quiet", "--hard")
	for _, line := range []string{
		"path", "url", "branch", "ignore", "update", "update = often", "update = None", "shallow = maybe", "fetchRecurseSubmodules = maybe",
		"[submodule] fetchJobs = -1", "[submodule] fetchJobs", "[fetch] recurseSubmodules = maybe", "<<<<<<< ours", "[unclosed",
		"shallow = 09", "shallow = 2g", "shallow = 0b1", "shallow = on-demand",
		"", "branch =", "ignore = often", "update = none", "shallow", "shallow =", "shallow = Yes", "shallow = 1k", "shallow = -0x1F",
		"shallow = 2147483647", "fetchRecurseSubmodules = on-demand", "[submodule] fetchJobs = 010", "[other] shallow = maybe", "x = a\x00b",
	} {
		content := "[submodule \"a\"]\npath = a\nurl = ./a\n" + line + "\n"
		gittest.WriteFile(t, repository, ".gitmodules", content)
		checkoutErr := gittest.NewGitCommand(repository, "checkout", "--detach").Run()
		fetchErr := gittest.NewGitCommand(repository, "fetch", ".").Run()
		assert.Equal(t, checkoutErr != nil || fetchErr != nil, ValidateFile(".gitmodules", change.ModeKeep, []byte(content)) != nil, "%q", line)
		assert.NoError(t, ValidateFile("template/.gitmodules", change.ModeKeep, []byte(content)))
	}
}

func TestURLsThatLaterVersionsOfGitRefuse(t *testing.T) {
	for _, line := range []string{"url = https://example.com:port/a", "url = https://example.com/../a", "url = https://{{host}}/a"} {
		require.ErrorContains(t, ValidateFile(".gitmodules", change.ModeKeep, []byte("[submodule \"a\"]\n"+line)), "line 2", line)
	}
}

// An indexer that replays a history gives a change the status invalid if Header.Validate fails.
func TestStoredChangesStayValid(t *testing.T) {
	for path, mode := range map[string]change.Mode{
		"GIT~1/config": change.ModeFile, ".gitmodules/x": change.ModeKeep, "gitmod~1": change.ModeSymlink, "module": change.ModeSubmodule,
	} {
		require.Error(t, ValidateFile(path, mode, nil))
		header := change.Header{Operations: []change.Operation{{Kind: change.Put, Path: path, Mode: mode}}}
		require.NoError(t, header.Validate(1))
	}
}

func FuzzValidateFile(f *testing.F) {
	f.Add("a/.gitmodules", uint8(0), []byte("[submodule \"a\"]\n\turl = \"../a\\\n\" #\n\tpath = a\\"))
	f.Add(`a\~1000000:b`, uint8(3), []byte("a"))
	f.Fuzz(func(t *testing.T, path string, mode uint8, content []byte) {
		if ValidateFile(path, change.Mode(mode), content) != nil {
			require.True(t, NeedsValidation(path, change.Mode(mode)))
		}
	})
}

func BenchmarkValidateFile(b *testing.B) {
	for b.Loop() {
		_ = ValidateFile("internal/server/sequencer/consensus/election.go", change.ModeKeep, nil)
	}
}
