# Reviewing in the web page

The page had one URL, no tree or file view, and a conflict led to neither side. Refreshes replaced the focused row, and at 390 px a field showed a few characters.

| Decision | Rejected | Why |
| --- | --- | --- |
| The URL's fragment names the view, and every control is a link or a form | paths with `pushState` | Back, reloads and new tabs need no code and no further route, also below a proxy's prefix. |
| Each view fills elements of its own | tracking the newest request of each route, as before | A late response writes to a detached element. |
| A list pauses under the pointer or the focus, and CSS shows a notice on the same selector | keeping rows by key while new ones arrive | A kept row still moves away from the pointer. |
| The gateway compares both sides with the loser's base | showing the winner's own patch | Several changes may have applied since that base. The winner's patch shows only the last. |
| The gateway filters by outcome, 5,000 changes a request | an index; filtering in the browser | The scan took 39 ms. A history line can have 32 MB. |
| A byte that is not UTF-8 is a lone surrogate in JavaScript | `URLSearchParams`, `FormData` | Both replace such bytes, so the link would name another file. |

The rejected options were not built. Times from the change of the URL to the rendered view, one run on 3 cores of a busy machine:

| View | ms |
| --- | --- |
| a small change | 153 |
| a file | 79 |
| a directory of 100,000 files: first page, and after 90,000 entries | 128, 218 |
| an applied change of 100,000 files | 126 |
| a losing change of 100,000 files, at offset 90,000 | 452 |

Two cases needed more than `cutlog show` does. A loser's page resolves only the bases of its own 20 files, but a locator's offset depends on all earlier operations, so it comes from the whole change.
The oldest retained change has no tree before it, so its base is labelled as not retained instead of failing the view.

## URLs and limits

| URL | View |
| --- | --- |
| `/` | health, load, latency, the most contended files and the newest changes |
| `/#history?agent=&path=&prefix=&status=&to=` | the matching changes, newest first; `status=conflict` lists the conflicts |
| `/#change?position=&path=` | a change's patches, 20 files at a time. For a conflict, the losing save and the winner's version are each compared with the loser's base. |
| `/#tree?path=&at=` | a directory at a position or tag, 200 entries at a time |
| `/#file?path=&at=` | a file with its history; `change=POSITION` in place of `at` shows what a losing change saved |

Lists refresh by themselves, except while the pointer or the focus is in them. A page with `status` searches 5,000 changes, and "Older" continues.
The page shows a file's first 256 KiB or 5,000 lines, and compares text files of up to 512 KiB; "Download" gets any file whole.
Times are the writer's clock, in the browser's time zone. A byte that is not UTF-8 appears as `\xff`.
