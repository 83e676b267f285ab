# The resolver's damage test depended on the writer's timing

**Found by** CI under `-race` on a loaded machine: `TestDamageToAnyFileIsDetectedOrHarmless` counted 3 detections, and expects at least 6.

**Cause.** The store writes whatever is queued every 20 ms, and seals a chunk after the write that fills it. So the test's 800 changes made two to four chunks, depending on when the writer ran. Damage to the last chunk beyond the snapshot counts as a torn write, so two chunks give only 3 detections. Forcing that layout gave the same failure. The store was right.

**Fix.** The test flushes each block, which always gives four chunks and 9 detections. Its changes, seed and assertions are the same.
