package statuspage

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var viewDirectory = flag.String("view-screenshots", "", "write a screenshot of each checked view to this `directory`")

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

func runScript(t *testing.T, ctx context.Context, script string) string {
	result, err := chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf("String(eval(%q))", script)))
	require.NoError(t, err)
	return result
}

func waitForScript(t *testing.T, ctx context.Context, condition string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if runScript(t, ctx, condition) != "true" {
			return fmt.Errorf("%s is false", condition)
		}
		return nil
	})
}

// followLink focuses the first visible link with exactly this text, and presses Enter.
func followLink(t *testing.T, ctx context.Context, text string) {
	t.Helper()
	waitForScript(t, ctx, fmt.Sprintf(`{
		const link = [...document.links].find((link) => link.text === %q && link.checkVisibility());
		link?.focus();
		link === document.activeElement
	}`, text))
	pressEnter(t, ctx)
}

// pressEnter waits until the page has replaced its view.
func pressEnter(t *testing.T, ctx context.Context) {
	t.Helper()
	runScript(t, ctx, "window.previousView = view.firstChild")
	require.NoError(t, chromedp.Do(ctx, chromedp.KeyEvent(kb.Enter)))
	waitForScript(t, ctx, "!previousView.isConnected")
}

func openView(t *testing.T, ctx context.Context, fragment string) {
	t.Helper()
	runScript(t, ctx, fmt.Sprintf("window.previousView = view.firstChild; location.hash = %q", fragment))
	waitForScript(t, ctx, "!previousView.isConnected")
}

// checkLayout requires that no text is clipped or beyond the viewport.
func checkLayout(t *testing.T, ctx context.Context, name string) {
	t.Helper()
	if *viewDirectory != "" {
		image, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(*viewDirectory, name+".png"), image, 0o644))
	}
	require.Empty(t, runScript(t, ctx, `[...document.querySelectorAll("html, td, pre")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.tagName)`), name)
}

func saveChange(t *testing.T, c *testcluster.Cluster, agentName string, saved client.Change) {
	t.Helper()
	agent, err := c.Dial().OpenAgent(t.Context(), agentName)
	require.NoError(t, err)
	_, err = agent.Save(testcluster.NewContext(t), saved)
	require.NoError(t, err)
}

func newPut(path, content string, baseVersion uint64) client.Operation {
	return client.Put(path, []byte(content), client.BaseVersion(baseVersion))
}
