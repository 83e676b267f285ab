# Rewriting the last Raft log file changed the recovered entries

Under `-race`, `TestPowerLossKeepsAppliedCommands` found other rows after a restart than before it. It passed without the detector.

The first guess was a rare race in the test, which proposes again right after the restart. Repeats disproved that: every run failed.

Since the fix for failed flushes, a start writes the last log file again with `disk.ReplaceFile`. The recovered entries are slices of the same buffer.
Pebble's `vfs.File.Write` may modify its argument, unlike `io.Writer`, and its memory file system does so on purpose in race builds. The real file system does not,
so no stored data was affected.

`ReplaceFile` now writes a copy. The lesson: a change to a store needs the race build of the packages that use it, not only of its own tests.

Two other failures of the same run were in tests:

- `outcomes`: the service's first query of the head read the mock history while the test appended to it. The test now makes that query first.
- `follow`: the detector itself crashed in about one run of twelve. From the runtime's source, the timers of a `synctest` bubble share one detector context,
  which two threads can use at once. Every test on a virtual clock now runs on one thread (`clocktest.Run`). Go issue 78156 reports a similar crash.
