package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPageFollowsRedactionsAndCollections(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--sequencers", "1")
	for _, put := range []client.Operation{newPut("old", "x", 0), newPut("secret", "password\n", 0), newPut("secret", "clean\n", 2)} {
		saveChange(t, c, "agent", client.Change{Files: []client.Operation{put}})
	}
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]+"#file?path=secret&at=2")))
	waitForText(t, ctx, "#view", "password")
	c.Run("redact", "secret", "--from", "2", "--to", "2", "--force")
	waitForText(t, ctx, "#view", "This version was redacted")

	openView(t, ctx, "change?position=3")
	waitForText(t, ctx, "#view", "because the base was redacted")
	require.NotContains(t, runScript(t, ctx, "view.textContent"), "This version was redacted")

	c.Run("gc", "--before", "3", "--force")
	openView(t, ctx, "history?path=old")
	waitForText(t, ctx, "#history", "before position 3 has expired")
}

func TestConflictCreditsOnlyASoleWinner(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--sequencers", "1")
	for index, base := range []uint64{0, 1, 2, 1} {
		saveChange(t, c, fmt.Sprint("agent", index), client.Change{Files: []client.Operation{newPut("file", fmt.Sprintln("text", index), base)}})
	}
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]+"#history?status=conflict")))
	followLink(t, ctx, "file")
	waitForText(t, ctx, ".sides > :first-child", "+text 3")
	waitForText(t, ctx, ".sides > :last-child", "all changes since the base")
	require.NotContains(t, runScript(t, ctx, "view.textContent"), "Applied: agent")
}

func TestNavigationSurvivesPrintedNumbersFailuresAndBack(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--sequencers", "1")
	saveChange(t, c, "agent", client.Change{Files: []client.Operation{newPut("long", strings.Repeat("line\n", 500), 0)}})
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]+"#tree?at=0,001")))
	waitForText(t, ctx, "#view", "At position 1")

	followLink(t, ctx, "long")
	waitForText(t, ctx, ".content", "line")
	runScript(t, ctx, "scrollTo(0, 3000)")
	openView(t, ctx, "change?position=1")
	waitForText(t, ctx, "#view", "agent, sequence 1")
	require.Equal(t, "0", runScript(t, ctx, "scrollY"))
	runScript(t, ctx, "window.history.back()")
	waitForScript(t, ctx, "view.querySelector('.content') !== null && scrollY === 3000")

	runScript(t, ctx, "window.realFetch = fetch; window.fetch = () => Promise.reject(new TypeError())")
	openView(t, ctx, "history?to=1")
	waitForText(t, ctx, "#history", "Retry")
	runScript(t, ctx, "window.fetch = realFetch; view.querySelector('#history button').click()")
	waitForText(t, ctx, "#history", "agent")

	runScript(t, ctx, `window.delayedCount = 0; window.fetch = async (...parameters) => {
		await new Promise((resolve) => setTimeout(resolve, 700));
		delayedCount++;
		return realFetch(...parameters);
	}`)
	waitForScript(t, ctx, "delayedCount > 3 && document.getElementById('rate-plot').parentElement.querySelector('b').textContent === '0'")
}
