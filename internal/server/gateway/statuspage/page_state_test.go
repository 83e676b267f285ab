package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// holdResponses delays the responses whose URL matches heldPattern until releaseResponses, which returns how many it released.
// The page handles a released response in microtasks, and so before the next script runs.
const holdResponses = `{
	const realFetch = fetch, held = [];
	window.heldPattern = /^$/;
	window.releaseResponses = () => held.splice(0).map((release) => release()).length;
	window.fetch = async (url, options) => {
		const response = await realFetch(url, options), body = await response.json();
		if (heldPattern.test(url)) await new Promise((release) => held.push(release));
		return { ok: response.ok, headers: response.headers, status: response.status, json: async () => body };
	};
}`

func TestPageShowsOnlyCurrentResults(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--tls")
	saveFiles := func(name string, fileCount, lineCount int, requiresPrevious bool) {
		saved := client.Change{RequiresPrevious: requiresPrevious}
		for index := range fileCount {
			saved.Files = append(saved.Files, client.Put(fmt.Sprint(index), []byte(strings.Repeat("x\n", lineCount)), client.Base{}))
		}
		saveChange(t, c, name, saved)
	}
	saveFiles("winner", 25, 1000, false)
	saveFiles("loser", 25, 1, false)
	saveFiles("loser", 1, 1, true)
	getText := func(id string) string { return runScript(t, ctx, "document.getElementById('"+id+"').textContent") }
	openChange := func(position int) { openView(t, ctx, fmt.Sprint("change?position=", position)) }
	searchAgent := func(name string) {
		runScript(t, ctx, "Object.assign(document.querySelector('[name=agent]'), { value: '"+name+"' }).focus()")
		pressEnter(t, ctx)
	}

	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]), chromedp.WaitVisible(chromedp.CSS("#token"))))
	runScript(t, ctx, "token.value = '“x”'; token.form.requestSubmit()")
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0])))
	waitForScript(t, ctx, "!token.form.hidden")
	runScript(t, ctx, holdResponses+"token.value = '"+c.Token+"'; token.form.requestSubmit()")
	waitForText(t, ctx, "#history", "winner")

	openChange(1)
	waitForText(t, ctx, "#view", "winner, sequence 1")
	assert.Equal(t, "true", runScript(t, ctx, "view.querySelectorAll('*').length < 6000"), "the patch is bounded")
	openChange(3)
	waitForText(t, ctx, "#view", "previous_not_applied")
	assert.NotContains(t, getText("view"), "lost to")
	runScript(t, ctx, "heldPattern = /position=1|agent=winner/")
	openChange(1)
	openChange(2)
	waitForText(t, ctx, "#view", "loser, sequence 1")
	assert.True(t, strings.Contains(getText("view"), "5 more conflicts"), "the conflicts that are not shown")
	waitForScript(t, ctx, "releaseResponses() > 0")
	assert.NotContains(t, getText("view"), "winner, sequence 1", "a superseded patch")

	openView(t, ctx, "history")
	searchAgent("winner")
	searchAgent("nobody")
	waitForText(t, ctx, "#history", "No matching change.")
	waitForScript(t, ctx, "releaseResponses() > 0")
	assert.NotContains(t, getText("history"), "winner", "a superseded search")
	searchAgent("loser")
	waitForText(t, ctx, "#history", "loser")
	saveFiles("loser", 7, 1, false)
	waitForText(t, ctx, "#history", "+6")
	openView(t, ctx, "history?agent=loser&to=2")
	followLink(t, ctx, "Newest")
	waitForText(t, ctx, "#history", "+6")

	waitForText(t, ctx, "#state", "healthy")
	c.GetNode("gateway-1").Pause()
	waitForText(t, ctx, "#problems", "has not responded")
	waitForScript(t, ctx, "document.body.classList.contains('stale')")
	c.GetNode("gateway-1").Resume()
	waitForScript(t, ctx, "!document.body.classList.contains('stale')")
	waitForText(t, ctx, "#conflict-window", " s")
	waitForText(t, ctx, "#busiest-load", "machine")
}
