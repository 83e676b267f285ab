# The web page misstated the history

**Found by** an independent tester (a model) who used the page for a reviewer's tasks.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A conflict's pane "Applied: AGENT" credited that agent with other agents' lines. | The pane compares the loser's base with the tree, which may be several changes later. | The title names the agent only if its change made the whole difference. That costs one lookup for each conflict. |
| A loser's row linked to the winner's content. | It opened the tree at that position. | It opens the change. |
| After `gc`, a file's history said "No matching change". | The list did not know the oldest position. | Its last page says what has expired. |
| An open tab kept a redacted secret. | A view was loaded once. | Each sample has the purge generation, and a rise loads a file or a change again. |
| The change after a redacted version was called redacted. | An error of the base counted as that of the version. | A note names the base. |
| The save rate was blank if a sample took over 500 ms. | Only consecutive samples were compared, and only if their timing error was small. | It compares with the newest sample that is far enough back. |
| "27,029", as the page prints it, was refused as a position. | | The page removes those commas. |
| Back lost the scroll position. | Every navigation scrolled to the top, and a view loads later than the browser restores. | Each entry of the browser's history keeps its offset, which is applied as the view grows. |
| A list with an upper bound had no way to retry. | Only live lists refresh. | It has the panels' button. |

**Tests.** `TestPageFollowsRedactionsAndCollections`, `TestConflictCreditsOnlyASoleWinner` and `TestNavigationSurvivesPrintedNumbersFailuresAndBack`, in Chromium.
