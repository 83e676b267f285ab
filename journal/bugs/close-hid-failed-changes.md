# Close hid changes that had failed

**Found by** an independent tester (a model) of the clients.

**Symptom.** Five submitted changes were fenced. A second later, `Agent.Close` and `Client.Close` returned nil.

**Cause.** Both looked only at the changes that were still in flight.

**Fix.** `Agent.Close` returns the error of the agent's last change, which fails if any does. The coordinator keeps each failed change for `Client.Close`
until a wait has returned its error, so a program that handles a fenced `Save` and opens the agent again still closes cleanly.

**Cost.** A failed change that nobody waits for stays in memory, without its record, until the client is closed.

**Test.** `TestCloseReportsChangesThatWereFencedEarlier`.
