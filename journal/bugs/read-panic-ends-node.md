# A bug in a read would have ended three nodes

- **Found by:** a review of the code.
- **Showed as:** nothing yet. No task of a read recovered from a panic, and a hedge repeats a read on the other replicas.
- **Cause:** only the HTTP server recovers, and only on its own goroutine.
- **Fix:** reads run on `sched.Catching`. A runtime error in any of their tasks fails that read and is logged with its stack. Panics raised on
  purpose, and any while the store is told of damage, still end the process.
- **Cost:** None.
- **Test:** `TestABugFailsOnlyItsRead`, `TestOnlyAMistakeIsCaught`.
