package statuspage

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestConflictIsReviewedByKeyboardAtPhoneWidth(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--tls")
	const path, shownPath = "src/caf\xe9 ü#?&+%41.go", `src/caf\xe9 ü#?&+%41.go`
	saveChange(t, c, "author", client.Change{Files: []client.Operation{newPut(path, "first \xff\n", 0), newPut("go.mod", "module\n", 0)}})
	saveChange(t, c, "winner", client.Change{Files: []client.Operation{newPut(path, "second\n", 1)}})
	saveChange(t, c, "loser", client.Change{Message: "Rename \xfe " + strings.Repeat("long", 40), Files: []client.Operation{
		client.Assert("go.mod", client.BaseVersion(1)), newPut("other", "unrelated\n", 0), newPut(path, "third\n", 1),
	}})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(390, 800), chromedp.Navigate(c.Servers[0]+"#history?status=conflict"),
		chromedp.SendKeys(chromedp.CSS("#token"), c.Token+kb.Enter)))
	waitForText(t, ctx, "#history tbody", shownPath+` +1Rename \xfe`)
	require.NotContains(t, runScript(t, ctx, "view.textContent"), "winner")
	checkLayout(t, ctx, "phone-conflicts")

	followLink(t, ctx, "3")
	waitForText(t, ctx, "#conflicts", "lost to winner at position 2")
	followLink(t, ctx, shownPath)
	waitForText(t, ctx, ".sides > :first-child", "-first \\xff\n+third\n")
	waitForText(t, ctx, ".sides > :last-child", "-first \\xff\n+second\n")
	checkLayout(t, ctx, "phone-conflict")
	followLink(t, ctx, "Open")
	waitForText(t, ctx, ".content", "third")
	require.NoError(t, chromedp.Do(ctx, chromedp.Reload()))
	waitForText(t, ctx, ".content", "third")
	waitForText(t, ctx, "#history", "author")
	checkLayout(t, ctx, "phone-file")
	runScript(t, ctx, "window.history.back()")
	followLink(t, ctx, "position 2")
	waitForText(t, ctx, "#view", "winner, sequence 1: applied")

	followLink(t, ctx, "Files")
	require.NoError(t, chromedp.Do(ctx, chromedp.KeyEvent(kb.Tab+kb.Tab+"1")))
	pressEnter(t, ctx)
	followLink(t, ctx, "src/")
	waitForText(t, ctx, ".entries", "caf")
	checkLayout(t, ctx, "phone-tree")
	followLink(t, ctx, strings.TrimPrefix(shownPath, "src/"))
	waitForText(t, ctx, ".content", `first \xff`)

	saveChange(t, c, "loser", client.Change{Files: []client.Operation{newPut(path, "fourth\n", 1)}}) // only recent conflicts count
	openView(t, ctx, "status?agent=author")
	waitForText(t, ctx, "#contended", shownPath)
	checkLayout(t, ctx, "phone-status")
	runScript(t, ctx, "contended.querySelector('a').focus()")
	pressEnter(t, ctx)
	waitForText(t, ctx, "#history", "loser")

	// A refresh that finds a new change must keep the focused link.
	followLink(t, ctx, "History")
	waitForText(t, ctx, "#history", "loser")
	runScript(t, ctx, "window.focusedLink = view.querySelector('tbody a'); focusedLink.focus()")
	saveChange(t, c, "latecomer", client.Change{Files: []client.Operation{newPut("late", "x", 0)}})
	runScript(t, ctx, "performance.clearResourceTimings()")
	waitForScript(t, ctx, "performance.getEntriesByType('resource').filter((entry) => entry.name.includes('page/history')).length >= 2")
	require.Equal(t, "true", runScript(t, ctx, "document.activeElement === focusedLink"))
	require.Equal(t, "visible", runScript(t, ctx, "getComputedStyle(focusedLink.closest('.live'), '::before').visibility"))
	runScript(t, ctx, "focusedLink.blur()")
	waitForText(t, ctx, "#history", "latecomer")
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800)))
	checkLayout(t, ctx, "history")
	followLink(t, ctx, "3")
	waitForText(t, ctx, "#view", "Applied: winner")
	checkLayout(t, ctx, "conflict")
}

func TestUnusualFilesAndDirectoriesHaveClearViews(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t)
	saveChange(t, c, "agent", client.Change{Files: []client.Operation{newPut("text", "expired\n", 0)}})
	saveChange(t, c, "agent", client.Change{Files: []client.Operation{
		newPut("binary", "\x00\x01", 0), newPut("empty", "", 0), newPut("large", strings.Repeat("line\n", 200_000), 0),
		newPut("secret", "password\n", 0), newPut("text", "readable\n", 1),
	}})
	var wide client.Change
	for index := range 150 { // "N.x" sorts between "N" and "N/x", and the first page ends between them
		wide.Files = append(wide.Files, newPut(fmt.Sprintf("wide/%03d/x", index), "", 0), newPut(fmt.Sprintf("wide/%03d.x", index), "", 0))
	}
	wide.Files = append(wide.Files, newPut("wide/!", "", 0), client.Delete("secret", client.BaseVersion(2)))
	saveChange(t, c, "agent", wide)
	c.SaveStored("broken", testcluster.NewStoredPut("undecodable", 0, []byte("declared"), content.Part{Data: []byte("received")}))
	c.Run("redact", "secret", "--from", "2", "--to", "2", "--force")
	c.Run("gc", "--before", "2", "--force")
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0])))
	for index, step := range [][]string{
		{"change?position=2", "is binary", "too large", "was redacted", "base not retained", "the base was collected"},
		{"change?position=4", "does not decode"},
		{"change?position=1", "has expired"},
		{"change?position=3&offset=300", "wide/!"},
		{"change?position=x", "expected a number"},
		{"file?path=binary", "is binary"},
		{"file?path=empty", "is empty"},
		{"file?path=large", "only its start", "1,000,000 bytes"},
		{"file?path=secret&at=2", "was redacted"},
		{"file?path=secret", "Not found", "applied"},
		{"file?path=../tags", "Invalid input"},
		{"tree?at=1", "has expired"},
		{"tree?path=absent", "does not exist"},
		{"unknown", "names no view"},
	} {
		openView(t, ctx, step[0])
		for _, expected := range step[1:] {
			waitForText(t, ctx, "#view", expected)
		}
		require.NotContains(t, runScript(t, ctx, "view.textContent"), "password")
		checkLayout(t, ctx, fmt.Sprint("unusual-", index))
	}

	openView(t, ctx, "tree?path=wide")
	runScript(t, ctx, `window.names = [];
		window.addNames = () => names.push(...[...view.querySelectorAll("td:first-child")].map((cell) => cell.textContent))`)
	waitForText(t, ctx, "#view", "Next entries")
	runScript(t, ctx, "addNames()")
	followLink(t, ctx, "Next entries")
	waitForText(t, ctx, "#view", "First entries")
	require.Equal(t, "301,301", runScript(t, ctx, "addNames(); [names.length, new Set(names).size]"))

	openView(t, ctx, "file?path=large")
	waitForText(t, ctx, "#view", "Download")
	runScript(t, ctx, `URL.createObjectURL = (blob) => { window.downloadedBytes = blob.size; return "" };
		HTMLAnchorElement.prototype.click = () => {}; view.querySelector("span > button").click()`)
	waitForScript(t, ctx, "window.downloadedBytes === 1e6")
}

func TestPageDropsTheViewOfAnEarlierHistory(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t)
	// The re-created cluster has other ports, so the page reaches both through one proxy.
	var gatewayURL atomic.Pointer[url.URL]
	populateCluster := func(agentName string) {
		saveChange(t, c, agentName, client.Change{Files: []client.Operation{newPut("a", "x", 0)}})
		parsed, err := url.Parse(c.Servers[0])
		require.NoError(t, err)
		gatewayURL.Store(parsed)
	}
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(gatewayURL.Load())
			request.Out.Header.Del("Origin")
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	defer proxy.Close()
	populateCluster("earlier")
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(proxy.URL+"#change?position=1")))
	waitForText(t, ctx, "#view", "earlier, sequence 1")
	c.Stop()
	waitForText(t, ctx, "#problems", "has not responded")
	require.NoError(t, os.RemoveAll(c.Directory))
	require.NoError(t, os.Mkdir(c.Directory, 0o700))
	c.Resume()
	populateCluster("later")
	waitForText(t, ctx, "#view", "later, sequence 1")
	waitForText(t, ctx, "#new-history:not([hidden])", "re-created")
}
