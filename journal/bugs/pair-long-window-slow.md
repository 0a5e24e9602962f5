# A long window over pairs took minutes

- **Found by:** an independent test of the change that joins each window.
- **Showed as:** 112 s for a day's graph of `rate(x[1d])` over 60 pairs that miss 2% of their scrapes, which took 0.2 s when twins were joined once.
  The values were right.
- **Cause:** each step worked out all of its hundreds of switches again.
  Each histogram was also shifted, and compared with the one before, at each step.
- **Fix:** a window takes over the gaps and switches of the one before, wherever the rows that decided them are the same. `rate` over floats visits only switches and resets.
  A histogram is compared once, and shifted only where PromQL looks at its counts. Two earlier changes, which remembered single results in maps, had reached 422e3f8's figures.
- **Cost:** an exact answer adds up a window's switches from its start, so twins with gaps stay slower than at d3e39d4, whose answers depended on where the query began.
- **Test:** `TestALongWindowOfHistogramsTakesWorkOnlyAtItsSwitches`, and `TestAWindowIsTheSameWhateverCameBefore` for the bits. They were also those of the code before on 1.5 million windows of awkward twins.
  The one exception is a counter with start timestamps that falls to -Inf at a switch, which now counts as one without them does.

| A day's graph of `rate(x[1d])`, one run each on 3 cores | d3e39d4 | 422e3f8 | Now |
|---|---|---|---|
| 60 pairs that miss no scrape | 0.16 s | 2.8 s | 0.15 s |
| That miss 2% | 0.17 s | 7.0 s | 1.6 s |
| 10 pairs of histograms that miss none | 1.7 s | 24 s | 2.3 s |
| That miss 2% | 1.6 s | Timed out at 120 s | 5.1 s |
