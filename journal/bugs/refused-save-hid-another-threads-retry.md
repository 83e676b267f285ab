# A refused save hid another thread's save from `retry_save`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After a thread's save was refused, `retry_save` on that thread returned None and sent nothing, although a worker's save was unknown, and later applied. f23ab09 returned the receipt.

**Cause.** The [record of each thread's last save](python-retry-returned-none.md) was deleted only with a receipt.

**Fix.** A refusal that `save` raises to its own thread deletes it too. A refusal that another thread's retry met stays, so that the owner gets None, and not that thread's receipt.

**Cost.** None.

**Test.** `test_refused_save_does_not_hide_that_of_another_thread`.
