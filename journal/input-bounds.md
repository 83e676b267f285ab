# Bounds on what a request can make a process allocate

**Problem.** A save whose JSON had one member name of 390 MB took a gateway to 3.4 GiB. A save reserves twice its body, on the assumption that decoding copies each byte once.
That holds only for content. Bytes allocated to decode a body of 16 MiB, from `TestDecodingStaysWithinTheReservation`:

| The body is mostly | MiB | Cause |
| --- | --- | --- |
| a member name, even a truncated one | 426 | The error holds it as an escaped JSON pointer. `%.300s` cuts the text only after building it. |
| a name inside a value of the wrong type | 304 | the same |
| an object with many members, for a number or for content | 229 | the table that detects repeated names |
| `op` | 48 | the unquoted copy, and the error |
| a path, a message, or many long paths | 32 | They became strings before their limits were checked. |
| base64 with `\/`, as PHP writes it | 28 | an unquoted copy beside the result |

Each is now under 20 MiB. Long numbers, and strings in place of numbers, were already.

**Options.**

| Option | Verdict |
| --- | --- |
| Reserve 30 times the body | One large save would exclude all others. |
| Fix each error | The library builds most of them, and the next field would bring the next case. |
| A hand-written decoder | It would have to repeat the library's strictness. |
| One pass over the tokens first, which copies nothing | Chosen. It bounds depth, members, names and every value but content, for all routes and for MCP. |

The gateway skips that pass for a body up to 400 KiB, which can cost 11 MiB at most, so ordinary saves are scanned once.

**Checked, and already bounded.** Request headers have 32 KiB and 200 lines, which covers queries, URL paths and their errors. No route decompresses a body.
A tag's body has 4 KiB, and a list of paths 16 MiB, with a reservation of 16 times that. Python's `ca_file` is read by OpenSSL, which refuses `/dev/zero` at once.

**MCP** had more cases: [its decoding](mcp-arguments.md#memory-and-time), any number of calls at once, errors that repeated an argument, a patch kept from its first byte,
and edits, each of which expands to its whole file. `replace_all` would have added a product of two lengths.

**Files** named by flags went through `os.ReadFile`. They now use `bounded.ReadFile`, which does not trust a size, since `<(command)` has none.
