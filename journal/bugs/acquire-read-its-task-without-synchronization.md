# Acquire read its task without synchronization

**Found by** CI under `-race`, in a gateway of `TestFleetRunsOverEachInterface`. It was never released.

**Cause.** `admission.Controller.Acquire` tested `len(task.started)` to see whether its task had started. That orders no memory accesses, and another goroutine can start the task just after `Submit` returns. It was harmless until `waitForProcessor` began to read `usesShare`, which that goroutine writes.

**Fix.** `Acquire` receives from the channel, without blocking.

**Tests.** `TestConcurrentAcquiresHoldThePermitExclusively`, with `-race`. A first version with eight goroutines passed without the fix: a task at the end of a long queue never starts in that window. It has two.
