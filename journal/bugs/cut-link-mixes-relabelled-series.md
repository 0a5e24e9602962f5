# One cut link let two relabelled series mix

- **Found by:** an independent test on three nodes.
- **Showed as:** two pods' counters both got a 204 for as long as the cut lasted, and `increase` gave thousands where each had risen by 7.
- **Cause:** the second member of the tenant's shard could not reach the first, and so judged by itself. The tenant then had two counters, for its rate and its active series too.
- **Fix:** it asks through the third member. If that gives no answer either, the write counts in `stemma_limits_uncounted_writes_total`.
- **Cost:** one more round trip for a limited tenant's write, while its counter is away.
- **Test:** `TestRelabelledSeriesNeitherMixNorLoseRowsThroughCutsAndRestarts`.
