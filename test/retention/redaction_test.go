package retention

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// compressibleSecret is in no stored bytes as it is: every encoding shortens its repetitions.
var compressibleSecret = bytes.Repeat([]byte("password=hunter2;"), 30)

func generateText(lineCount int) (text []byte) {
	for index := range lineCount {
		text = fmt.Appendf(text, "setting %d = %x\n", index, generateBytes(byte(index), 4))
	}
	return text
}

// leak is a history of the path "config" whose positions first to last have compressibleSecret.
type leak struct {
	first, last uint64
	// contents has the other puts of that path, and the files of other paths, by position.
	contents map[uint64]client.File
	// base is the last applied version with the secret.
	base client.File
}

// saveLeak stores the secret in a delta, a delta on that, whole files in S2 and in zstd, and losers. The later versions are deltas on it.
func (f *fixture) saveLeak() *leak {
	text, saved := generateText(2000), &leak{contents: map[uint64]client.File{}}
	addKept := func(path string, position uint64, data []byte) uint64 {
		saved.contents[position] = client.File{Entry: client.Entry{Path: path}, Content: data}
		return position
	}
	putLoser := func(data []byte, base uint64) uint64 {
		return f.saveChange(client.StatusConflict, "", client.Put("config", data, client.BaseVersion(base)))
	}
	clean := addKept("config", f.putFile("config", text, 0), text)
	saved.first = f.putFile("config", slices.Concat(text, compressibleSecret), clean)
	f.Run("tag", "leaked")
	for index := range 20 { // these share the archive's objects with the secret
		path := fmt.Sprint("other/", index)
		addKept(path, f.putFile(path, text[index:], 0), text[index:])
	}
	putLoser(compressibleSecret, clean)
	putLoser(slices.Concat(bytes.ToUpper(text), compressibleSecret), clean)
	saved.base.Content = slices.Concat([]byte("edit\n"), text, compressibleSecret)
	saved.last = f.putFile("config", saved.base.Content, saved.first)
	f.Run("backup")
	fixed := slices.Concat([]byte("edit\n"), text)
	version := addKept("config", f.putFile("config", fixed, saved.last), fixed)
	addKept("config", putLoser(slices.Concat(text, []byte("loser")), saved.first), slices.Concat(text, []byte("loser")))
	addKept("config", f.putFile("config", slices.Concat(fixed, []byte("later")), version), slices.Concat(fixed, []byte("later")))
	return saved
}

func formatAssumeStopped(names []string) (flags string) {
	for _, name := range names {
		flags += " --assume-stopped " + name
	}
	return flags
}

func (f *fixture) redactLeak(saved *leak, stoppedNames ...string) string {
	return f.runCommand(0, "redact config --from %d --to %d --force %s", saved.first, saved.last, formatAssumeStopped(stoppedNames))
}

// checkLeak requires that exactly the versions with the secret are redacted.
func (f *fixture) checkLeak(saved *leak) {
	f.t.Helper()
	f.renewContext()
	for position := uint64(1); position <= saved.last+3; position++ {
		expected, isKept := saved.contents[position]
		if !isKept {
			_, err := f.store.ReadChangeFile(f.ctx, position, "config")
			require.ErrorIs(f.t, err, client.ErrContentRedacted, "position %d", position)
			continue
		}
		file, err := f.store.ReadChangeFile(f.ctx, position, expected.Path)
		require.NoError(f.t, err, "position %d", position)
		require.True(f.t, bytes.Equal(expected.Content, file.Content), "position %d", position)
	}
}

func TestRedactionRemovesASecretFromEveryRecordAndObject(t *testing.T) {
	f := startFixture(t, "--resolvers", "3", "--disk-limit", "4GiB")
	saved := f.saveLeak()
	history, head := f.Run("log", "--json"), f.Run("head", "--json")
	f.Stop() // which writes what the nodes hold in memory
	f.Resume()
	f.WaitUntilHealthy()
	require.Empty(t, f.findSecret(compressibleSecret), "the raw bytes show the secret, so the test needs no decoding")
	require.Subset(t, f.decodeSecret(compressibleSecret), []string{"archive", "indexer-1", "indexer-2", "logserver-1", "logserver-2"})

	stopped := []string{"indexer-1", "logserver-1"}
	for _, name := range stopped {
		f.GetNode(name).Stop()
	}
	output := f.redactLeak(saved, stopped...)
	require.Equal(t, stopped, f.decodeSecret(compressibleSecret))
	require.Equal(t, len(stopped), strings.Count(output, "not purged"), output)
	for _, name := range stopped {
		require.Contains(t, output, "not purged: "+name+" is down")
	}
	f.checkLeak(saved)

	// The only indexer that runs still has the secret when it starts.
	f.GetNode("indexer-2").Stop()
	for _, name := range stopped {
		f.GetNode(name).Start()
	}
	f.checkLeak(saved)
	f.GetNode("indexer-2").Start()
	testcluster.WaitUntil(t, func() error {
		if holders := f.decodeSecret(compressibleSecret); len(holders) > 0 {
			return fmt.Errorf("the secret is in %q", holders)
		}
		return nil
	})
	f.wipeRecomputableNodes()
	f.checkLeak(saved)
	require.Equal(t, []string{history, head}, []string{f.Run("log", "--json"), f.Run("head", "--json")})
	f.Run("backup")
	f.Stop()

	restored := newFixture(t, testcluster.Restore(t, f.GetArchiveURL()))
	restored.checkLeak(saved)
	require.Empty(t, restored.decodeSecret(compressibleSecret))
	restored.Run("verify")
	require.Contains(t, restored.sendRequest(http.StatusConflict, "POST", "/v1/redact?path=config&from=1&to=1", ""), "history_mismatch")
}

func TestRedactionSurvivesKills(t *testing.T) {
	f := startFixture(t, "--disk-limit", "4GiB")
	saved := f.saveLeak()
	arguments := strings.Fields(fmt.Sprintf("redact config --from %d --to %d --force", saved.first, saved.last))
	command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Environment: f.GetEnvironment()})
	require.NoError(t, command.Start())
	testcluster.WaitUntil(t, func() error {
		if retention, err := f.store.GetRetention(f.ctx); err != nil || retention.Generation == 0 {
			return fmt.Errorf("the redaction has not committed: %w", err)
		}
		return nil
	})
	f.KillAll()
	_ = command.Process.Kill() // it may have returned
	_ = command.Wait()
	f.Resume()
	f.checkLeak(saved)
	for _, node := range []*testcluster.Node{f.WaitForLeader(), f.ListNodes(cluster.Indexer)[0], f.ListNodes(cluster.LogServer)[0]} {
		node.Kill()
		node.Start()
	}
	f.WaitUntilHealthy()
	require.NotContains(t, f.redactLeak(saved), "not purged")
	require.Empty(t, f.decodeSecret(compressibleSecret))
	f.checkLeak(saved)
	require.Contains(t, f.Run("retention", "show", "--json"), `"generation":1,`)
}

func TestRedactionPlanAndRefusals(t *testing.T) {
	f := startFixture(t)
	secret := []byte("secret\n")
	f.putFile("key", secret, 0)
	f.Run("tag", "leaked")
	f.putFile("copy", secret, 0)
	f.saveChange(client.StatusConflict, "", client.Put("key", []byte("other secret\n"), client.Base{}))
	require.Contains(t, f.runCommand(1, "redact key --from 1 --to 3 --force"), `version 1 of "key" is current`)
	f.saveChange(client.StatusApplied, "", client.Delete("key", client.BaseVersion(1)), client.Put("moved", secret, client.Base{}))
	f.putFile("moved", []byte("clean\n"), 4)
	f.saveChange(client.StatusConflict, "", client.Put("key", []byte("secret\nedit\n"), client.BaseVersion(1)))
	require.Equal(t, `redact version 1 of "key"
redact losing put 3 of "key"
the tree at position 1 loses that file's content: tag leaked
keep losing put 6 of "key": an edit of a redacted version
keep version 4 of "moved": the same content as a redacted version
keep version 2 of "copy": the same content as a redacted version
nothing was removed; add --force to remove the content permanently
`, f.Run("redact", "key", "--from", "0", "--to", "5"))
	require.Contains(t, f.sendRequest(http.StatusOK, "POST", "/v1/redact?path=key&from=leaked&to=5", ""), `"dry_run":true`)
	f.sendRequest(http.StatusBadRequest, "POST", "/v1/redact?path=key&from=1", "")
	for commandLine, expected := range map[string]string{
		"redact typo --from 1 --to 5 --force": "not_found", "redact key --from 1 --to 7 --force": "position_not_published",
		"redact key --from 3 --to 1 --force": "invalid_argument", "redact moved --from 1 --to head --force": "is current",
	} {
		require.Contains(t, f.runCommand(1, "%s", commandLine), expected, commandLine)
	}
	f.runCommand(2, "redact key --from 1 --force")
	f.requireContent(1, "key", secret)

	// Only the tag retains the version.
	f.Run("gc", "--before", "5", "--force")
	require.Contains(t, f.runCommand(1, "redact key --from 2 --to 4"), "--now")
	require.Contains(t, f.sendRequest(http.StatusOK, "POST", "/v1/redact?path=key&from=1&to=5&force=true&timeout=3m", ""),
		`"versions":[{"path":"key","position":1}]`)
	require.Contains(t, f.runCommand(1, "cat key --at leaked"), "content_redacted")
	f.Run("gc", "--before", "6", "--force")
	require.Contains(t, f.runCommand(1, "cat key --at leaked"), "content_redacted")
	require.Contains(t, f.Run("retention", "show"), `redacted: "key" from position 1 to 1`)
	f.Run("tag", "--delete", "leaked")
	f.putFile("copy", nil, 2)
	f.Run("gc", "--before", "7", "--force")
	require.Equal(t, "retention: none\noldest position: 7\n", f.Run("retention", "show"))
}

func TestRedactionOfAPartlyCollectedRange(t *testing.T) {
	f, secret := startFixture(t), generateBytes(0, 48)
	f.putFile("other", nil, 0)
	f.Run("backup")
	f.putFile("key", secret, 0)
	f.Run("backup")
	f.putFile("key", []byte("another secret"), 2)
	f.Run("tag", "leaked")
	f.putFile("key", []byte("another secret, edited"), 3)
	f.putFile("other", nil, 1)
	f.Run("redact", "key", "--from", "3", "--to", "3", "--force")
	f.Run("gc", "--before", "5", "--force")
	require.NotEmpty(t, f.findSecret(secret))

	output := f.Run("redact", "key", "--from", "2", "--to", "3", "--force")
	require.Contains(t, output, `keep version 4 of "key": an edit of a redacted version`)
	require.Empty(t, f.findSecret(secret))
	require.Regexp(t, `(?m)^1 .*backup`, f.Run("backup", "--list"))
}

func TestEmptyVersionStaysReadableAfterRedaction(t *testing.T) {
	f := startFixture(t)
	for index, text := range []string{"secret", "", "secret again", "clean"} {
		f.putFile("key", []byte(text), uint64(index))
	}
	f.Run("redact", "key", "--from", "1", "--to", "3", "--force")
	f.sendRequest(http.StatusGone, "GET", "/v1/history/1/files/key", "")
	require.Empty(t, f.sendRequest(http.StatusOK, "GET", "/v1/history/2/files/key", ""))
	f.sendRequest(http.StatusGone, "GET", "/v1/history/3/files/key", "")
}

func TestEveryInterfaceAfterRedaction(t *testing.T) {
	f := startFixture(t)
	saved := f.saveLeak()
	cached := f.dialWithOwnCache()
	for _, position := range []uint64{saved.first, saved.last} {
		_, err := cached.NewSnapshot(position).ReadFile(f.ctx, "config")
		require.NoError(t, err)
	}
	changeTarget := fmt.Sprintf("/v1/history/%d/files/config", saved.last)
	for _, target := range []string{"/v1/files/config?at=leaked", changeTarget} {
		f.sendRequest(http.StatusOK, "GET", target, "")
	}
	require.Regexp(t, `\nremoved the content of the redacted versions \(4\)\n$`, f.redactLeak(saved))

	directory := t.TempDir()
	require.Contains(t, f.runCommand(1, "checkout %s --at leaked", directory),
		"content_redacted: files whose versions were redacted were not written (1)")
	require.NoFileExists(t, filepath.Join(directory, "config"))
	for _, commandLine := range []string{
		"cat config --at leaked", fmt.Sprint("cat config --change ", saved.last), "archive --at leaked", "show leaked", "diff leaked",
	} {
		require.Contains(t, f.runCommand(1, "%s", commandLine), "content_redacted", commandLine)
	}
	for commandLine, expected := range map[string]string{
		"archive --at leaked --skip-undecodable": "omitted a file: version 2 .* was redacted",
		"ls --at leaked":                         "^config\n$", "verify": "^verified: 28 changes",
	} {
		require.Regexp(t, expected, f.runCommand(0, "%s", commandLine), commandLine)
	}
	for _, target := range []string{"/v1/files/config?at=leaked", changeTarget, "/v1/archive?at=leaked"} {
		require.Contains(t, f.sendRequest(http.StatusGone, "GET", target, ""), `"content_redacted"`)
	}
	redactedSide := f.getPageFile(2, "config").Saved
	require.Equal(t, "content_redacted", redactedSide.Error.Code)
	require.Empty(t, redactedSide.Patch)
	require.Contains(t, f.callTool("read_file", `{"path":"config","at":"leaked"}`), "content_redacted")

	// The client's cache still has these versions.
	_, err := cached.NewSnapshot(saved.last).ReadFile(f.ctx, "config")
	require.ErrorIs(t, err, client.ErrContentRedacted)
	_, err = cached.ReadChangeFile(f.ctx, saved.first, "config")
	require.ErrorIs(t, err, client.ErrContentRedacted)
	late := client.Change{Files: []client.Operation{
		client.Put("config", slices.Concat(saved.base.Content, []byte("late")), client.BaseVersion(saved.last)),
	}}
	receipt, err := f.agent.SaveWithRebase(f.ctx, late)
	require.NoError(t, err)
	_, err = cached.RebaseChange(f.ctx, "agent", receipt.Sequence)
	require.ErrorIs(t, err, client.ErrMergeConflict)
	for range 2 {
		_, err = f.store.ReadChangeFile(f.ctx, receipt.Position, "config")
		require.ErrorIs(t, err, client.ErrContentRedacted)
		f.Run("backup")
	}
	require.Empty(t, f.decodeSecret(compressibleSecret))

	const program = `
from cutlog import Client, CutlogError
client = Client(timeout=3600)
try:
    client.read_file("config", "leaked")
except CutlogError as error:
    print(error.code)`
	command := exec.CommandContext(f.ctx, testcluster.FindProgram(t, "python3"), "-B", "-c", program)
	command.Dir, command.Env = filepath.Join(testcluster.GetModuleRoot(), "python"), append(os.Environ(), f.GetEnvironment()...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "content_redacted\n", string(output))
}
