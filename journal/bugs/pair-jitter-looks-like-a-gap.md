# Half a second of jitter looks like a gap in a pair's leader (open)

- **Found by** an independent test of queries.
- **How it shows.** Neither twin misses a scrape, yet a window gets a row of the second one at an edge, or `rate` and `delta` take the second one whole.
  The manual says that the leader [gives way only after one and a half intervals](../../docs/pairs.md#which-rows-a-query-sees).
  In generated pairs at 15 s, a window of 30 to 60 s was affected never at ±400 ms, up to 0.3% of the time at ±500 ms, and up to 9% at ±700 ms. At 5 minutes and ±700 ms it was 0.05%.
- **Cause.** A window is joined from its own rows, so the leader is taken to lack a scrape if its nearest row is over 1.1 intervals from an edge (`goesBeyond`, `lacksNoScrape`).
  A short window has few steps to take the interval from, and the shorter estimate wins. Jitter of ±500 ms can make that 14 s, and put a row 15.5 s from the edge.
- **Why it is open.** A wider allowance would leave more true gaps at an edge unfilled, and rows outside the window are not read. No fix was tried.
  [An earlier one](pair-jitter-changes-the-leader.md) covers jitter that is within the allowance.
- **Test.** `TestKnownALeaderThatJittersHasNoGap`, which is expected to fail.
