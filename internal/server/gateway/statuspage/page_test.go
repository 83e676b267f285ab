package statuspage

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var screenshotPath = flag.String("screenshot", "", "write the README's screenshot to this `file`")

// openBrowser relies on chromedp's defaults, which pass --no-sandbox only as root.
func openBrowser(t *testing.T) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testcluster.FindProgram(t, "chromium")), chromedp.IgnoreCertErrors,
		chromedp.DisableGPU, chromedp.WindowSize(1280, 1040),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(testcluster.Timeout))
	ctx, cancelAllocator := chromedp.NewExecAllocator(testcluster.NewContext(t), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	return ctx
}

func waitForText(t *testing.T, ctx context.Context, selector, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q)?.textContent ?? ''", selector)))
		require.NoError(t, err)
		if !strings.Contains(text, expected) {
			return fmt.Errorf("%s has the text %q, expected %q in it", selector, text, expected)
		}
		return nil
	})
}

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
	require.NoError(t, chromedp.Do(ctx, chromedp.Click(chromedp.CSS("#history tr:last-child button"))))
	waitForText(t, ctx, "#change .added:nth-last-child(2)", "+"+markup)
	imageCount, err := chromedp.Run(ctx, chromedp.Evaluate[int]("document.images.length"))
	require.NoError(t, err)
	require.Zero(t, imageCount)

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
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(c.Servers[0]), chromedp.Sleep(65*time.Second),
		chromedp.Click(chromedp.CSS("#filter button")), chromedp.Sleep(time.Second),
		chromedp.Click(chromedp.CSS("#history button")), chromedp.Sleep(time.Second)))
	image, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(*screenshotPath, image, 0o644))
}
