# One query failed by a nil dereference (not reproduced)

- **Found by:** a record of clients' requests under faults, once, on a build that was never released.
- **Showed as:** a 500 for `count by (w) (stdvar_over_time({__name__=~"pai.*"}[4501ms]))` with `dedup=false`, over TLS, beside a paused node and a partition. The stack was not kept.
- **Read:** a mistake in a scan or in a replica's reply becomes a 503, and one in the engine a 422. So it lay in the asking node's polls, fetches or estimates. A review of those, of the calls to peers and of the places and turns found none.
- **Tried:** 53,000 such queries in one process, with calls that failed or stalled, short timeouts, moves, partial answers and little memory. Then six minutes of the same record on real processes, with 6,900 PromQL queries. None got a 500.
- **Read again** for 0.7.1: every use of a poll's answer, a seat or a page on that path, and every edit in place of a slice of records or shelves, since `slices.DeleteFunc` leaves nils in a shared one. None can be nil.
- **If it recurs:** the node logs `a read has failed by a bug`, with the stack.

## One that was found

One of 2,000 fresh seeds panicked in a scan (`TestSeeds`, seed 501756, at 677e7f37). A page resumed a part at its bookmark, the part failed to open, and the scan then made the next bookmark from the missing reader.
Such a part now gets no bookmark, which `TestAPartThatFailedToOpenGetsNoBookmark` checks. A real node catches a panic in a scan and fails that read, so no answer was wrong. For the same reason, it is probably not the cause of the 500.
