# Half a second of jitter looks like a gap in a pair's leader

- **Found by** an independent test of queries.
- **How it shows.** Neither twin misses a scrape, yet a window gets a row of the second one at an edge, or `rate` and `delta` take the second one whole.
  The manual says that the leader [gives way only after one and a half intervals](../pairs.md#windows).
  In generated pairs at 15 s, a window of 30 to 60 s was affected never at ±400 ms, up to 0.3% of the time at ±500 ms, and up to 9% at ±700 ms. At 5 minutes and ±700 ms it was 0.05%.
- **Cause.** A window is joined from its own rows, so the leader is taken to lack a scrape if its nearest row is over 1.1 intervals from an edge (`goesBeyond`, `lacksNoScrape`).
  A short window has few steps to take the interval from, and the shorter estimate wins. Jitter of ±500 ms can make that 14 s, and put a row 15.5 s from the edge.
- **Fix.** In [the rule that replaced it](../pairs.md#the-second-rule), rows are counted, and one more row never fills anything.
- **Cost.** A window is that of the twin with the most rows, which is not always the first by label.
- **Tests.** `TestALeaderThatJittersHasNoGap`, and `TestAHealthyPairIsOneOfItsTwinsInAnyWindow` with 3 s of jitter.
