# A node whose index or bucket hung stayed `ok`

- **Found by:** an independent test of the store.
- **Showed as:** a node that refused all rows, and was neither reported nor evicted.
- **Cause:** health timed only commits and trials. Once the heads were full no commit was made, and the trial passed.
- **Fix:** the store times each change to its index and to a local bucket, and one of 30 s makes the node `failed`. Such a change cannot be given up, as a [part's write](hung-write-stops-flushes.md) can, since it may still take effect.
- **Cost:** None.
- **Test:** `TestANodeWhoseFlushHangsIsEvicted`.
