# One bad line ended an MCP session, and one fence ended its saves

**Found by** independent testers (models), one following public bug reports of other projects. The process exited on a request above 16 MiB, an unescaped tab or a trailing space. After one `cutlog put` with the same agent, every save failed.

**Cause.** The SDK decodes its input as one JSON stream, which cannot recover. The server never opened its agent twice.

**Fix.** A filter checks each line, and responds to a bad one with the request's ID if it can find that. The limit is HTTP's 400 MiB. A fenced save fails, and the next opens the agent; saving again silently would make two servers fence each other unseen.

**Cost.** Each request is parsed three more times; not measured.

**Tests.** `TestSessions`.
