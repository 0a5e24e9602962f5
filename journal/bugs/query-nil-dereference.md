# One query failed by a nil dereference (not reproduced)

- **Found by:** a record of clients' requests under faults, once, on a build that was never released.
- **Showed as:** a 500 for `count by (w) (stdvar_over_time({__name__=~"pai.*"}[4501ms]))` with `dedup=false`, over TLS, beside a paused node and a partition. The stack was not kept.
- **Read:** a mistake in a scan or in a replica's reply becomes a 503, and one in the engine a 422. So it lay in the asking node's polls, fetches or estimates. A review of those, of the calls to peers and of the places and turns found none.
- **Tried:** 53,000 such queries in one process, with calls that failed or stalled, short timeouts, moves, partial answers and little memory. Then six minutes of the same record on real processes, with 6,900 PromQL queries. None got a 500.
- **Read again** for 0.7.1: every use of a poll's answer, a seat or a page on that path, and every edit in place of a slice of records or shelves, since `slices.DeleteFunc` leaves nils in a shared one. None can be nil.
- **Tried again:** the simulator catches no panic, so a race is the likeliest cause that it would miss. b277ae05, a build of that day, ran under the race detector for three minutes of the same record: four real nodes
  over TLS, with pauses, kills and partitions. It had no race and no such failure.
- **Verdict:** the cause is unknown, so nothing shows that it is gone. But that query no longer takes the same path: replicas now evaluate a function of several metrics, and the polls have been rewritten.
- **Test:** `TestQueriesAmidFailingCallsAreRightOrRefused` sends that query 2,000 times, by both paths and on real threads, amid failing and stalling calls, new epochs and clients that leave. A 500 fails it. It has never failed.
- **If it recurs:** the node logs `a request has failed by a bug`, with the stack. That [fails the gate and raises an alert](caught-panics-pass-the-gate.md).

## One that was found

One of 2,000 fresh seeds panicked in a scan (`TestSeeds`, seed 501756, at 677e7f37). A page resumed a part at its bookmark, the part failed to open, and the scan then made the next bookmark from the missing reader.
Such a part now gets no bookmark, which `TestAPartThatFailedToOpenGetsNoBookmark` checks. A real node catches a panic in a scan and fails that read, so no answer was wrong. For the same reason, it is probably not the cause of the 500.
