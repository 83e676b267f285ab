# The status page showed stale or superseded results

**Found by** an independent tester (a model) of the page. One change's patch appeared under another's title, and another filter's rows in the history, which never refreshed. A paused gateway stayed "healthy" for 10 s, and then gave false rates. Labels misnamed the CPU and the window. Conflicts past the 20th were omitted silently. 1.6 million lines hung the tab, and a token in curly quotes removed the sign-in form.

**Cause.** Every response was rendered, whenever it came. A rate used the start of a request as the time of its position. `fetch` throws on a header outside Latin-1, before any 401.

**Fix.** Only a panel's newest request is rendered. After 3 s without a sample the page says so and turns grey. A slow sample leaves a gap in the rate, and points are placed by time. A patch has at most 5,000 lines.

**Cost.** An open page lists the history every 5 s.

**Tests.** `TestPageShowsOnlyCurrentResults`, in Chromium. No test covers the plotted rate.
