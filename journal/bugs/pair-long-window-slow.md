# A long window over pairs took minutes (partly fixed)

- **Found by:** an independent test of the change that joins each window.
- **Showed as:** 112 s for a day's graph of `rate(x[1d])` over 60 pairs that miss 2% of their scrapes, which took 0.2 s when twins were joined once.
  The values were right.
- **Cause:** each step worked out all of its hundreds of switches again.
- **Fix:** what a window's edges have no part in is remembered from step to step, and the search for a twin with no gap stops at the first gap. It now
  takes 19 s, which is still among the known issues.
- **Cost:** None.
- **Test:** none for the time. The property tests of pairs check that no answer has changed.
