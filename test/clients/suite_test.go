package clients

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// shortTimeout is for a driver that must give up.
const shortTimeout = 500 * time.Millisecond

// fixture belongs to one scenario, whose agents and paths start with name.
type fixture struct {
	language
	t       *testing.T
	cluster *testcluster.Cluster
	store   *client.Client
	proxy   *faultProxy
	name    string
}

func TestBothClients(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) language{"python": preparePython, "typescript": prepareTypeScript} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prepared := prepare(t)
			c := testcluster.Start(t)
			store, local := c.Dial(), c.StartProxy("")
			for name, run := range map[string]func(*fixture){
				"saves": checkSavesApplyOnce, "reads": checkReadsResume, "unknown": checkUnknownOutcomes, "late": checkLateRequests,
				"contention": func(f *fixture) { checkContention(f, local.Server) }, "suspension": checkSuspension, "history": checkRecreation,
			} {
				t.Run(name, func(t *testing.T) { run(&fixture{prepared, t, c, store, startFaultProxy(t, c.Servers[0]), name}) })
			}
		})
	}
}

func (f *fixture) openDriver(timeout time.Duration, otherServers ...string) *driver {
	d := f.startDriver(f.t, timeout, append(otherServers, f.proxy.URL)...)
	require.Equal(f.t, "1", d.runUntilKnown("open", f.name))
	return d
}

// listSavedPaths returns the first path of each of the agent's changes.
func (f *fixture) listSavedPaths() (paths []string) {
	for published, err := range f.store.ListHistory(f.t.Context(), client.HistoryFilter{Agent: f.name}) {
		require.NoError(f.t, err)
		paths = append(paths, published.Operations[0].Path)
	}
	return paths
}

// saveAsRival opens an agent, and returns the position of its change.
func (f *fixture) saveAsRival(name string, operations ...client.Operation) uint64 {
	agent, err := f.store.OpenAgent(f.t.Context(), name)
	require.NoError(f.t, err)
	receipt, err := agent.Save(f.t.Context(), client.Change{Files: operations})
	require.NoError(f.t, err)
	require.Equal(f.t, client.StatusApplied, receipt.Status)
	return receipt.Position
}

func checkSavesApplyOnce(f *fixture) {
	d := f.openDriver(testcluster.Timeout, "unix:"+f.t.TempDir()+"/absent")
	var paths []string
	for index, failure := range []fault{
		dropRequest, dropResponse, truncateResponse(0, false), truncateResponse(20, false), truncateResponse(20, true),
		replaceResponse(http.StatusOK), replaceResponse(http.StatusConflict), replaceResponse(http.StatusBadGateway),
	} {
		f.proxy.alternateFaults(failure, failure, forwardRequest)
		paths = append(paths, fmt.Sprint("saves/", index))
		d.requireResult(fmt.Sprint("applied ", index+1), "save", paths[index], "text", "0")
	}
	require.Equal(f.t, paths, f.listSavedPaths())
}

func checkReadsResume(f *fixture) {
	var paths, matches, positions []string
	var operations []client.Operation
	var content strings.Builder
	for index := range 1000 {
		fmt.Fprintln(&content, index)
	}
	for index := range 30 {
		paths = append(paths, fmt.Sprintf("reads/%02d", index))
		matches = append(matches, paths[index]+":18", paths[index]+":172")
		operations = append(operations, client.Put(paths[index], []byte(content.String()), client.BaseVersion(0)))
	}
	d, head := f.openDriver(testcluster.Timeout), f.saveAsRival("rival", operations...)

	// The file changes while its download is resumed.
	version := make(chan uint64, 1)
	version <- head
	rival, err := f.store.OpenAgent(f.t.Context(), "rival")
	require.NoError(f.t, err)
	overwriteAndTruncate := func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Header.Get("Range") != "" {
			put := client.Put(paths[0], []byte(content.String()+"later"), client.BaseVersion(<-version))
			receipt, _ := rival.Save(f.t.Context(), client.Change{Files: []client.Operation{put}})
			version <- receipt.Position
		}
		truncateResponse(1000, false)(writer, request, gateway)
	}
	d.requireResult(strings.Join(paths, " "), "list", "reads") // a read at "latest" has then seen head
	d.requireResult(content.String(), "read", paths[0])
	f.proxy.alternateFaults(overwriteAndTruncate, truncateResponse(700, true))
	d.requireResult(content.String(), "read", paths[0])
	require.Greater(f.t, <-version, head)

	f.proxy.alternateFaults(truncateResponse(500, false), dropRequest, truncateResponse(333, true))
	d.requireResult(strings.Join(paths, " "), "list", "reads")
	d.requireResult(strings.Join(matches, " "), "search", "^171?$")

	f.proxy.alternateFaults(truncateResponse(6000, false), truncateResponse(700, true))
	last := f.saveAsRival("rival", client.Put("reads/last", nil, client.BaseVersion(0))) + 20
	d.startCall("follow", fmt.Sprint(last))
	for index := range 20 {
		f.saveAsRival("rival", client.Put(fmt.Sprint("reads/followed/", index), nil, client.BaseVersion(0)))
	}
	for position := range last {
		positions = append(positions, fmt.Sprint(position+1))
	}
	require.Equal(f.t, strings.Join(positions, " "), d.readResult())
}

// saveWithoutResponse leaves a save whose outcome the client does not know.
func (f *fixture) saveWithoutResponse(d *driver, failure fault, path string, sequence int) {
	f.proxy.setFault(failure)
	d.requireResult(fmt.Sprint("unknown ", sequence), "save", path, "text", "0")
}

func checkUnknownOutcomes(f *fixture) {
	d := f.openDriver(shortTimeout)
	f.saveWithoutResponse(d, dropResponse, "unknown/1", 1)
	f.proxy.removeFault()
	require.Equal(f.t, "applied 1", d.runUntilKnown("retry"))

	f.saveWithoutResponse(d, dropRequest, "unknown/2", 2)
	d.requireResult("error unavailable", "save", "unknown/never", "text", "0")
	f.proxy.removeFault()
	require.Equal(f.t, "applied 3", d.runUntilKnown("save", "unknown/3", "text", "0"))

	// A later writer saves an equal change at that sequence.
	f.saveWithoutResponse(d, dropRequest, "unknown/4", 4)
	f.saveAsRival(f.name, client.Put("unknown/4", []byte("text"), client.BaseVersion(0)))
	f.proxy.removeFault()
	require.Equal(f.t, "error fenced", d.runUntilKnown("retry"))
	require.Equal(f.t, []string{"unknown/1", "unknown/2", "unknown/3", "unknown/4"}, f.listSavedPaths())
}

func checkLateRequests(f *fixture) {
	release := f.proxy.holdFirstRequest(func(request *http.Request) bool { return request.Method == http.MethodPost })
	d := f.openDriver(testcluster.Timeout)
	release()
	d.requireResult("applied 1", "save", "late/1", "text", "0")

	release = f.proxy.holdFirstRequest(func(request *http.Request) bool {
		return request.Method == http.MethodPut && request.URL.Query().Get("sequence") != "9223372036854775808"
	})
	d.requireResult("", "tag", "late", "0")
	d.requireResult("", "tag", "late", "1")
	release()
	tags, err := f.store.ListTags(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, []client.Tag{{Name: "late", Position: 1}}, tags)
}

func checkContention(f *fixture, socket string) {
	const path = "contention/file"
	first, second := f.openDriver(testcluster.Timeout), f.startDriver(f.t, testcluster.Timeout, socket)
	second.requireResult("1", "open", "contention-2")
	base := fmt.Sprint(f.saveAsRival("rival", client.Put(path, []byte("1\n2\n3\n4\n5\n"), client.BaseVersion(0))))
	f.proxy.alternateFaults(dropResponse, forwardRequest, forwardRequest)
	second.requireResult("applied 1", "rebase", path, "one\n2\n3\n4\n5\n", base)
	first.requireResult("applied 2", "rebase", path, "1\n2\n3\n4\nfive\n", base)
	second.requireResult("conflict 2", "rebase", path, "1\n2\n3\n4\noverlap\n", base)
	const appendCount = 10
	for range appendCount {
		first.startCall("append", path, "+")
		second.startCall("append", path, "+")
	}
	for range appendCount {
		require.Equal(f.t, "applied applied", first.readResult()+" "+second.readResult())
	}
	file, err := f.store.ReadFile(f.t.Context(), path)
	require.NoError(f.t, err)
	require.Equal(f.t, "one\n2\n3\n4\nfive\n"+strings.Repeat("+", 2*appendCount), string(file.Content))
}

func checkSuspension(f *fixture) {
	d := f.openDriver(testcluster.Timeout)
	d.requireResult("applied 1", "save", "suspension/1", "text", "0")
	f.proxy.alternateFaults(dropResponse, forwardRequest)
	d.requireResult("1", "suspend", "suspensio?")
	d.requireResult("error agent_suspended", "save", "suspension/2", "text", "0") // it is final after a lost response too
	f.proxy.removeFault()
	d.requireResult("error agent_suspended", "open", f.name)

	// The first page of a listing gets a cursor, at which the gateway lists the same agent.
	f.proxy.setFault(insertText(`"rules":`, `"next_cursor":1,`))
	d.requireResult("1 1", "suspend", f.name)
}

func checkRecreation(f *fixture) {
	recreated := testcluster.Start(f.t)
	recreated.Invoke(testcluster.Invocation{Arguments: []string{"put", "history/1", "--agent", f.name}, Stdin: "other"})
	d, unresolved := f.openDriver(testcluster.Timeout), f.startDriver(f.t, shortTimeout, f.proxy.URL)
	d.requireResult("applied 1", "save", "history/1", "text", "0")
	require.Equal(f.t, "1", unresolved.runUntilKnown("open", "history-2"))
	f.saveWithoutResponse(unresolved, dropResponse, "history/unresolved", 1)
	f.proxy.removeFault()
	f.proxy.setGateway(recreated.Servers[0])
	for _, call := range [][]string{
		{"read", "history/1"}, {"list", ""}, {"follow", "1"}, {"save", "history/2", "text", "0"}, {"open", f.name}, {"tag", "history", "1"},
	} {
		d.requireResult("error history_mismatch", call...)
	}
	unresolved.requireResult("unknown 1", "retry")
	require.Equal(f.t, "1\n", recreated.Run("head")+recreated.Run("tag"))

	f.proxy.setGateway(f.cluster.Servers[0])
	d.requireResult("applied 2", "save", "history/2", "text", "0")
	require.Equal(f.t, "applied 1", unresolved.runUntilKnown("retry"))
}
