# Over a slow link a large want never started

**Found by** an independent test of repair.

**How it showed.** With 440 MB to fetch over links of 40 kB/s, nothing came in three minutes.

**Cause.** An offer lists every wanted block, had 10 s to come, and did not shrink after a failure.

**Fix.** Calls [time out on silence](long-series-slow-link.md). With that alone the first rows were committed after 158 s, because four calls of 1 MiB shared each link. So a large
job now begins with short calls that double, and the first rows come after 33 s. Each cycle needs a new offer, so a source is asked to list only what it could send in five minutes.

**Cost.** Four more calls at the start of a job from a source whose speed is not known yet. The first offer of a source still has its full length.

**Tests.** `TestALargeJobBeginsWithShortCalls`, `TestAnOffersListTakesASmallShareOfACycleOnAnyLink`, and those of the other bug.
