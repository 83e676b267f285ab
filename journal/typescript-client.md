# The TypeScript client

## Problem

Most agent frameworks are written in TypeScript or Python. Saving exactly once over HTTP takes a dozen rules, most of which the Python client learned from a bug.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| HTTP library | `fetch`; `node:http` | `node:http`. Without a dependency, `fetch` takes neither a Unix socket nor a CA for one client. So it does not run in a browser, where a token does not belong. |
| Types | generated from OpenAPI; written out | Written out. One function converts every response: it renames fields, decodes base64 and records positions. |
| An unknown outcome | `agent.retrySave()`, as in Python | `error.retry()`. Python finds the caller's save by its thread, and promises have none. |
| Reading a tree | a tar reader | None. It is 80 lines and a fuzzer in Python, and `checkout` does that job. |

## One suite for two languages

Writing each scenario twice would let the copies drift. Each client has a driver of 60 lines that runs one call for each line of input, and the scenarios are in Go, beside the real cluster and a reverse proxy that injects the faults.
Both clients passed them at the first run. To see that they can fail, rules were removed from the TypeScript client one at a time:

| Removed | The suite got |
| --- | --- |
| `previous_epoch` in an open | `fenced`, after the late open |
| `request_id` in a tag write | the tag moved back |
| the record of an unresolved save | a second change sent at that sequence |
| the check for a stream's last line | a short listing |
| the fixed position of a resumed download | a later version |
| the history header | a write in the re-created cluster |

## Installing from git

`npm install URL#branch::path:typescript` failed with npm 11.19: it parses the option, and still reads `package.json` at the root of the clone. So the root has a small manifest that builds and exports `typescript/dist`.
`scripts/check-installs.sh` runs the manuals' own examples. PyPI was not reachable, so pip ran with an installed setuptools instead of its build isolation.
