# Paths, servers and arguments of commands

## Problem

`save` took paths from the working directory and servers from the checkout. `cat` and `put` took paths from the root and used the default server, so the documented `cutlog cat logo.bin > logo.bin` fetched another file.
`put` and `rm` without a base used the current version, and overwrote unread edits. Go, Python, HTTP and MCP already required a base, or took its absence as "must be absent".

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How does `cat` learn the checkout's servers? | From `.cutlog/origin`, a copy that needs no lock. | Opening `state.db` would wait for a running sync, and fail with a damaged one. |
| When does an old checkout adopt a history ID? | When its history hash and each base saved since its last sync match. | The hash alone: a checkout at position 0 that has saved files matches every cluster. |
| `put` over a file, without a base | Refused before anything is appended. | Sending base 0 would store a losing change for each mistake, and `--wait durable` would exit with 0. |
| `put` in a checkout, without a base | The same. | The checkout's base: a `sync` between the read and the `put` would make it newer than what was read. |
| A path that does not exist | An action fails. A query warns and exits with 0. | Failing queries too would break scripts that poll for a directory, whose empty result is correct. |
| Empty and repeated flag values | One check around every command's flags. | A check in each command had covered only a few. Refusing a query's empty filter too was tried: it broke the promise tests' driver, which passes every filter as scripts do. |

`restore` changes no record, so it needs none of the sync's intents: it stages, flushes and renames.
