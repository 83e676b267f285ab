# A queued TypeScript save applied without the save that it required

**Found by** an independent tester (a model) of the clients.

**Symptom.** Of three queued saves with `requiresPrevious`, the second was never sent, and the third took its sequence and applied. The tree had steps 1 and 3.

**Cause.** A save gets its sequence when it is sent, so "previous" meant the previous stored change, not the previous call. The caller cannot cancel a queued save.

**Fix.** The agent remembers why the last call's change never appears. A save with `requiresPrevious` is refused if that failure came after its call. One that is called after the failure goes ahead, as in Go, where `Submit` fails at once.

**Test.** "a queued save that requires a refused one is refused", in `client.test.ts`.
