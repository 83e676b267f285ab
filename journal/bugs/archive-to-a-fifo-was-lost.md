# `archive -o` to a FIFO delivered nothing

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** The command exited 0 before the reader had opened the FIFO, and the reader then waited for ever.

**Cause.** The file was opened for reading and writing, so the open did not wait, and the last close discarded the pipe's buffer.

**Fix.** It is opened for writing only.

**Cost.** While the open waits, only a second interrupt ends the command.

**Test.** `TestOutputToAFIFOWaitsForItsReader`.
