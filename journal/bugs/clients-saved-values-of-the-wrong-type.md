# The clients converted values of the wrong type

**Found by** two independent testers (models): one of the clients, and one who replayed reports about other products.

| Input | Result before | Now |
| --- | --- | --- |
| Python's `update_files` returns `6` for a file | six NUL bytes, from `bytes(6)` | `TypeError` |
| a TypeScript filter is `null` | the filter `"null"`, and an empty result | no filter |
| a TypeScript filter is an array or an object | its text | `TypeError` |
| a TypeScript edit returns `undefined` | an `applied` receipt, and no change | `TypeError` |
| TypeScript content has the second half of a surrogate pair, as after `slice` | one raw byte, which made `getText` throw for every reader | `TypeError` |

The third and fourth rows came from looking for the same mistake. Paths and messages keep their escapes, because reads return them in that form.

**Tests.** `test_edit_that_returns_no_text_saves_nothing`, and "a value of the wrong type is refused" in `client.test.ts`.
