package deltas

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	originalText = strings.Repeat("original line\n", 500)
	wrongPart    = content.Part{Data: []byte("wrong")}
)

// saveFalseCopy saves a version of path that does not decode, and declares the hash of originalText.
func (f *fixture) saveFalseCopy(path string, baseVersion uint64) uint64 {
	return f.SaveStored("broken", testcluster.NewStoredPut(path, baseVersion, []byte(originalText), wrongPart))
}

func TestRevertRepairsAVersionThatDeclaresThePreviousHash(t *testing.T) {
	f := startFixture(t)
	f.saveFalseCopy("z", f.putFile(f.openAgent(f.uncached, "correct"), "z", []byte(originalText), 0))
	f.Run("revert", "2")
	f.requireContent(f.uncached, "z", []byte(originalText))
	require.Contains(t, f.Run("revert", "2"), "nothing was reverted")
}

func TestImportRepairsAVersionThatDeclaresTheSourceHash(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	gittest.WriteFile(t, directory, "z", originalText)
	var version uint64
	for _, arguments := range [][]string{{"import", directory, "--replace"}, {"import", directory}} {
		falseVersion := f.saveFalseCopy("z", version)
		f.Run(arguments...)
		f.Run(arguments...)
		version = f.requireContent(f.uncached, "z", []byte(originalText)).Version
		require.Equal(t, falseVersion+1, version, "only the first import saves the file")
	}
}

func TestSaveRepairsANamedFileThatDeclaresTheLocalHash(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	version := f.putFile(f.openAgent(f.uncached, "correct"), "z", []byte(originalText), 0)
	f.Run("checkout", directory)
	version = f.saveFalseCopy("z", version)
	for range 2 {
		result := f.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory})
		require.Equal(t, 1, result.ExitCode)
		require.Regexp(t, "skipped z: .*`cutlog save PATH`", result.Stderr)
	}
	for _, arguments := range [][]string{{"save", "-m", "repair", "z", "z"}, {"sync"}} {
		result := f.Invoke(testcluster.Invocation{Arguments: arguments, Directory: directory})
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	f.Invoke(testcluster.Invocation{Arguments: []string{"save", "-m", "no edit", "z"}, Directory: directory})
	require.Equal(t, version+1, f.requireContent(f.uncached, "z", []byte(originalText)).Version)
}

func TestRevertUndoesARenameToUndecodableContent(t *testing.T) {
	f := startFixture(t)
	agent := f.openAgent(f.uncached, "correct")
	rename := testcluster.NewStoredPut("new", 0, []byte(originalText+"edit\n"), wrongPart)
	deletion := change.Operation{Kind: change.Delete, Path: "old", BaseVersion: f.putFile(agent, "old", []byte(originalText), 0)}
	rename.Operations = append(rename.Operations, deletion)
	other := testcluster.NewStoredPut("other", 0, wrongPart.Data, wrongPart)
	f.putFile(agent, "other", []byte("later edit"), f.SaveStored("broken", rename, other))
	f.Run("revert", "--agent", "broken", "--since", "0", "--exclude", "other")
	f.requireContent(f.uncached, "old", []byte(originalText))
}

func TestRevertNeitherMergesNorRestoresAnUndecodableVersion(t *testing.T) {
	f := startFixture(t)
	agent := f.openAgent(f.uncached, "correct")
	f.putFile(agent, "z", []byte("repaired"), f.saveFalseCopy("z", f.putFile(agent, "z", []byte("first"), 0)))
	expectedReasons := map[string]string{"revert 2": "unreadable", "revert 2 --force": "unreadable", "revert 3 --force": "unsavable"}
	for commandLine, expected := range expectedReasons {
		result := f.Invoke(testcluster.Invocation{Arguments: strings.Fields(commandLine + " --json")})
		require.Equal(t, 3, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stdout, expected)
	}
	f.requireContent(f.uncached, "z", []byte("repaired"))
}

func TestMCPPutRepairsAnUndecodableFile(t *testing.T) {
	f, _, _ := startWithUndecodableFile(t)
	command := testcluster.NewCommand(t,
		testcluster.Invocation{Arguments: []string{"mcp", "--agent", "model"}, Environment: f.GetEnvironment()})
	command.Stdin = nil
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(f.ctx, &mcp.CommandTransport{Command: command}, nil)
	require.NoError(t, err)
	defer session.Close()
	saveFile := func(fields string) string {
		arguments := json.RawMessage(`{"files":[{"path":"z","base_version":3,` + fields + `}]}`)
		result, err := session.CallTool(f.ctx, &mcp.CallToolParams{Name: "save_change", Arguments: arguments})
		require.NoError(t, err)
		return result.Content[0].(*mcp.TextContent).Text
	}
	require.Contains(t, saveFile(`"op":"edit","old_text":"a","new_text":"b"`), "does not decode")
	require.Contains(t, saveFile(`"op":"put","content":"repaired"`), `"applied"`)
	f.requireContent(f.uncached, "z", []byte("repaired"))
}

func TestSyncKeepsALocalEditWhoseBaseAndRuleFilesDoNotDecode(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	agent := f.openAgent(f.uncached, "correct")
	runSync := func() testcluster.Result {
		return f.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory})
	}
	version := f.putFile(agent, "source/z", []byte(originalText), 0)
	f.Run("checkout", directory, "--prefix", "source")
	attributesVersion := f.saveFalseCopy(".gitattributes", 0)
	ignoreVersion := f.saveFalseCopy(".gitignore", 0)
	version = f.saveFalseCopy("source/z", version)
	failed := runSync()
	require.Equal(t, 1, failed.ExitCode)
	require.Contains(t, failed.Stderr, `read the rules of ".gitattributes"`)
	require.Contains(t, failed.Stderr, `read the rules of ".gitignore"`)

	f.putFile(agent, ".gitattributes", []byte("# repaired\n"), attributesVersion)
	f.putFile(agent, ".gitignore", []byte("# repaired\n"), ignoreVersion)
	failed = runSync()
	require.Equal(t, 1, failed.ExitCode)
	require.Contains(t, failed.Stderr, "files that do not decode were not written (1)")

	gittest.WriteFile(t, directory, "source/z", originalText+"local\n")
	f.putFile(agent, "source/z", []byte("remote\n"+originalText), version)
	result := runSync()
	require.Contains(t, result.Stdout, "at position 7")
	require.Contains(t, result.Stderr, "conflict")
	local, err := os.ReadFile(filepath.Join(directory, "source/z"))
	require.NoError(t, err)
	require.Equal(t, originalText+"local\n", string(local))
}
