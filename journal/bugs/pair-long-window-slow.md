# A long window over pairs took minutes (partly fixed)

- **Found by:** an independent test of the change that joins each window.
- **Showed as:** 112 s for a day's graph of `rate(x[1d])` over 60 pairs that miss 2% of their scrapes, which took 0.2 s when twins were joined once.
  The values were right.
- **Cause:** each step worked out all of its hundreds of switches again.
- **Fix:** what a window's edges have no part in is remembered from step to step, and the search for a twin with no gap stops at the first gap. That gave 19 s.
  Remembering each plain switch's increase, searching where a regular scrape is likely to be, and writing floats straight to the result gave 7 s. That is still among the known issues.
- **Cost:** None.
- **Test:** `BenchmarkLongWindow` for the time. The second change gave the same bits as the code before it on 620,000 windows of random twins.
- **Not tried:** an exact answer adds up a window's switches from its start, so each step costs at least as many additions. Taking a twin with gaps for the sole witness would avoid that, and change answers.
