# New series made a node delete its kept log early

**Found by** an independent check of clients' records.

**How it showed.** One tenant sent 150,000 new series. All three nodes deleted a log that was a minute old, so another tenant's lost part was not restored from it.

**Cause.** A segment whose series took too much memory was deleted to free that memory.

**Fix.** It is closed and becomes dormant, as after a start. A refill commits from a dormant segment as it scans it.

**Cost.** The kept log uses its full time and room under churn too.

**Test.** `TestAKeptLogOutlivesItsSeriesInMemory`.
