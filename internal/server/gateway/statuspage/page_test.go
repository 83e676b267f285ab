package statuspage

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var screenshotPath = flag.String("screenshot", "", "write the README's screenshot to this `file`")

func TestPageShowsHealthAndHistoryAndKeepsUserTextAsText(t *testing.T) {
	ctx, c := openBrowser(t), testcluster.Start(t, "--tls")
	const markup = `<img src=x onerror="document.title='injected'">`
	for _, expectedExitCode := range []int{0, 3} {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", markup, "-m", markup, "--base-version", "0"}, Stdin: markup + "\n"})
		require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
	}
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]), chromedp.WaitVisible(chromedp.CSS("#token"))))
	waitForText(t, ctx, "#problems", "needs a token")
	require.NoError(t, chromedp.Do(ctx, chromedp.SetValue(chromedp.CSS("#token"), c.Token), chromedp.Click(chromedp.CSS("#sign-in button"))))
	waitForText(t, ctx, "#state", "healthy")
	waitForText(t, ctx, "#nodes", "leader")
	waitForText(t, ctx, "#contended", markup)
	waitForText(t, ctx, "#history", "conflict")
	requireNoImages := func() { require.Equal(t, "0", runScript(t, ctx, "document.images.length")) }
	requireNoImages()
	for _, step := range []struct{ link, selector string }{
		{"1", "#view .added"}, {"Open", ".content"}, {"Files", ".entries"},
	} {
		followLink(t, ctx, step.link)
		waitForText(t, ctx, step.selector, markup)
		requireNoImages()
	}
	followLink(t, ctx, "Status")

	load := testcluster.NewCommand(t, testcluster.Invocation{
		Environment: c.GetEnvironment(), Arguments: []string{"bench", "--agents", "5", "--rate", "50", "--files", "10", "--duration", "3m"},
	})
	require.NoError(t, load.Start())
	t.Cleanup(func() { _ = load.Wait() }) // the end of the test kills it
	waitForText(t, ctx, "figure:has(#logserver-plot) b", " ms")
	waitForText(t, ctx, "figure:has(#sequencer-plot) b", " ms")
	c.GetNode("logserver-2").Kill()
	waitForText(t, ctx, "#problems", "logserver-2 is down")
	waitForText(t, ctx, ".node.unhealthy", "2")
}

func TestScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("needs -screenshot")
	}
	ctx, c := openBrowser(t), testcluster.Start(t, "--log-servers", "12", "--gateways", "2")
	load := testcluster.NewCommand(t, testcluster.Invocation{Environment: c.GetEnvironment(), Arguments: []string{
		"bench", "--rate", "5000", "--burst-rate", "15000", "--duration", "70s", "--files", "20000", "--file-size", "2000", "--edit-size", "80",
	}})
	require.NoError(t, load.Start())
	t.Cleanup(func() { _ = load.Wait() })
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]), chromedp.Sleep(65*time.Second)))
	image, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(*screenshotPath, image, 0o644))
}
