# A rebuild just after a backfill could evict its receiver

**Found by** the benchmark of slow links, in two runs of eleven.

**How it showed.** Six nodes had links of 750 kB/s, and one was forgotten just after a backfill. The other node of its zone filled its link, and was evicted as slow. Three copies took 113 and 120 s, where the bytes need about 60.
No row was lost and no answer was wrong, but one query timed out in each.

**Cause.** A slow link was excused only while control counted a rebuild as running, which is while some shelf is short of a copy. Rows that are still on their members make no shelf short, and nor do open days.
So control took the rebuild for ended, in one trace 0.6 s after it began, with most of the copying to come.

**Fix.** A node that took part in a rebuild is excused as one with an empty disk is: for as long as it goes on lagging on some shard or shelf, and for 15 minutes at most.
While it only waits for a backfill to pause it has no excuse, but it keeps its claim to one.

**Cost.** A node whose link goes bad in a rebuild, and which then never catches up, keeps its seats for up to 15 minutes. Requests go round it meanwhile, and it loses its shelves if it is late with them.

**Test.** `TestAReceiverMayBeSlowUntilItHasAllItsRows`, whose receiver fills its link with an open day. The runs on real links were not repeated.
