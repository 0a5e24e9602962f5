# A recording is made up from another group's gap

**Found** by a review of the manual.

**How it showed.** In the simulator, a rule that read another group's recording was made up first, from rows that were a minute old.

**Cause.** Each group paid its debts alone.

**Fix.** Reports say from when each rule owes. A rule that names another group's metric waits for that. An evaluation that is due does not: Prometheus's groups do not wait for each other either, and it would cost a call for every evaluation.

An independent test broke the first attempt. It waited out a source's `query_offset`, and did not wait for a source that was over a limit or had the reader's name.

**Cost.** While groups make up, a node asks for a report of their tenant once a second.

**Test.** `TestAMadeUpRecordingWaitsForThoseOfAnotherGroupThatItReads` and `TestASourcesOffsetDoesNotHoldUpItsReaders`.
