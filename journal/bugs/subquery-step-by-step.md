# A graph computed its long subquery again for each step

- **Found by:** an independent test of clients. It was never released.
- **Showed as:** a timeout for three hours of `max_over_time(sum(rate(x[5m]))[1d:1m])` over 2,200 series on nodes of 512 MiB, which had taken a second.
- **Cause:** a stretch aimed for half of the free memory. One step took more, so every stretch was one step.
- **Fix:** such a subquery is [computed first](count-values-overestimated.md), and a stretch aims for half of what one step leaves. It takes a second again.
- **Cost:** None.
- **Test:** `TestAGraphComputesItsLongSubqueryOnce`.
- **A remnant:** a later independent test found that a subquery whose points for one step filled over half of the memory was still computed for each step, and timed out.
  The engine now takes it as it is if that allows more steps at once, and otherwise the steps may use half of what one step leaves. It takes 11 s, against 10 at d3e39d4
  (`TestAGraphComputesASubqueryThatFillsMostOfTheMemoryOnlyAFewTimes`).
