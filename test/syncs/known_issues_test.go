package syncs

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// A program that had read the synced version could make the same write, so nothing shows that this one did not.
func TestKnownIssueLateWriteOverTheSyncedLinesIsSaved(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "first\n"})
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"file": "first\nother\n"})
	output, exitCode := f.runScript(directory, `text=$(cat file) && cutlog sync && printf '%s\nown\n' "$text" >file && cutlog save`)
	require.Contains(t, []int{0, exitConflict}, exitCode, output)
	stored := f.Run("cat", "file")
	knownissue.ExpectFailure(t, strings.Contains(stored, "other"), "the store keeps the other agent's line", stored)
}

// triggerWriter calls onMatch before it passes on the bytes that complete pattern, and before all later ones.
type triggerWriter struct {
	io.Writer
	pattern, written []byte
	onMatch          func()
}

func (w *triggerWriter) Write(data []byte) (int, error) {
	if w.written = append(w.written, data...); bytes.Contains(w.written, w.pattern) {
		w.onMatch()
	}
	return w.Writer.Write(data)
}

// dialWithTrigger returns a client whose requests wait for onMatch, from the first one that has pattern.
func (f *fixture) dialWithTrigger(pattern string, onMatch func()) *client.Client {
	listener, err := net.Listen("tcp", net.JoinHostPort(f.Host, "0"))
	require.NoError(f.T, err)
	f.T.Cleanup(func() { listener.Close() })
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go func() {
				defer inbound.Close()
				if outbound, err := net.Dial("tcp", strings.TrimPrefix(f.Servers[0], "http://")); err == nil {
					defer outbound.Close()
					go func() { _, _ = io.Copy(inbound, outbound) }()
					_, _ = io.Copy(&triggerWriter{Writer: outbound, pattern: []byte(pattern), onMatch: onMatch}, inbound)
				}
			}()
		}
	}()
	config := f.GetConfig()
	config.Servers, config.Tunnel = []string{"http://" + listener.Addr().String()}, true
	store, err := client.Dial(testcluster.NewContext(f.T), config)
	require.NoError(f.T, err)
	f.T.Cleanup(store.Abort)
	return store
}

// A save lists the asserted directory, and then opens its agent. Another agent adds a file between the two.
func TestKnownIssueAssertionOfADirectoryMissesAConcurrentFile(t *testing.T) {
	const agent = "asserting-agent"
	f := startFixture(t)
	f.SaveFiles("setup", tree{"api/a": "1", "main": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"main": "2"})
	store := f.dialWithTrigger(agent, sync.OnceFunc(func() { f.SaveFiles("other", tree{"api/added": "1"}) }))
	local, err := checkout.Open(directory)
	require.NoError(t, err)
	defer local.Close()
	result, err := local.Save(testcluster.NewContext(t), store, checkout.SaveOptions{Agent: agent, AssertedPaths: []string{"api"}})
	require.NoError(t, err)
	require.EqualValues(t, 3, result.Receipt.Position)
	knownissue.ExpectFailure(t, result.Receipt.Status == client.StatusConflict, "the save loses", result.Receipt.Status)
}
