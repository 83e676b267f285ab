# MCP arguments, pages and paths

**Problem.** Two of 20 agents failed on an argument's type. The SDK validated each call against its schema, so `at: 12`, `null` for an optional argument and `"0"` for a version were refused.
A page of 256 KiB was above the hosts' limit of about 25,000 tokens. A misspelled directory or a glob was listed as empty, and a model takes that for a fact.

## Arguments

| Option | Verdict |
| --- | --- |
| Widen the schemas to `["integer", "string", "null"]` | Some hosts refuse an array of types. |
| Rewrite the JSON, then let the SDK validate it | One more copy of up to 400 MiB. The SDK already made about 15. |
| Publish one form, and decode once with types that take the others | Chosen. |

The rule is that a form is accepted if it has one meaning. These look close, and stay refused:

| Form | Why |
| --- | --- |
| `/src/a` | It may be a path of the host, and a put would create `home/user/…`. |
| A missing or null `base_version` | 0 would be safe, but the conflict would not name the cause. |
| `put` with `new_text`, `delete` with `old_text` | The sender expects an edit, and would lose the rest of the file. |
| An object as `content` | The file's formatting would be the server's guess. |
| `edit` with a null `new_text` | It could mean a deletion, or a forgotten argument. |

Several edits of one file apply in order. Applying all to the base was the alternative: it allows a swap, but not an edit of inserted text, and editors' tools work in order.
An attempted swap is refused, because its second `old_text` then occurs twice.

## Page size

Tokens in one full page of 32 KiB of JSON, counted with `js-tiktoken` and `@anthropic-ai/tokenizer`:

| Content | cl100k | o200k | Anthropic's |
| --- | --- | --- | --- |
| Markdown | 7,916 | 7,930 | 8,033 |
| Go | 9,402 | 9,455 | 11,265 |
| a listing | 13,886 | 13,887 | 14,137 |
| hexadecimal | 18,623 | 18,685 | 19,108 |
| CSV of small numbers | 21,906 | 21,906 | 22,999 |
| base64 | 23,604 | 22,485 | 23,127 |

64 KiB would suit source code, and fail on data files. A tokenizer in the server would be one host's. The limit counts the encoded text, since a control character takes six bytes.
A count of 200 items was no bound either: a path has up to 4 KiB, and a message 64 KiB.

## Memory and time

The connection now cuts the arguments out of a line before the SDK sees it, and responds to batches itself. One run each, on three shared cores:

| Request | Before | After |
| --- | --- | --- |
| a put of 60 MiB | 5.5 s, 970 MiB | 0.7 s, 304 MiB |
| a member name of 64 MiB | 4.9 s, 1,187 MiB, and an error of 64 MiB | 0.3 s, 166 MiB |
| 16 MiB of `{},` as `files` | 3.0 s, 553 MiB | 0.4 s, 88 MiB |
| 1,000 small saves | 2.2 s | 2.0 s |
| `replace_all` with 3.7 million matches | | 0.9 s, 288 MiB |

**A wrong turn.** To charge a read by its size, `read_file` first fetched the entry and then the content. 1,000 small reads took 1.2 s instead of 0.8 s. It now makes one round trip, and four reads run at a time.

## The accepted forms

| Sent | Read as |
| --- | --- |
| `null`; an empty string for a number, or for text that the `op` does not need | an absent argument |
| `"12"` or `12.0` for an integer, `12` for `at`, `"true"` for a boolean | that value |
| `.`, `./src` | the root, `src` |
| one object, or a string of JSON, for `files` | the array |
| a directory as the `path` of `read_history`, or a file as its `prefix` | the other argument |

64 calls run at a time, with 400 MiB of requests among them. Saves are published in the order of their requests.
