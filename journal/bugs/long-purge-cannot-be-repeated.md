# `repeat-purge` was refused for a tenant with many selectors

- **Found by** an independent test.
- **How it showed.** With 190 KiB of purged selectors the command exited 1 after a rollback, and the rows were shown again.
- **Cause.** All the deletions went into one URL, where escapes doubled them, and where a proxy would log them.
- **Fix.** They go in the body, in as many calls as they need.
- **Cost.** If a node of 0.8.0 crashes during the call, its audit entry lacks the arguments.
- **Test.** `TestARepeatedPurgeTakesAsManyCallsAsItNeeds`.
