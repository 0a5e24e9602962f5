# Slow graphs stalled another tenant's writes

- **Found by:** an independent test of clients.
- **Showed as:** writes with no reply for 30 s, and timeouts that came 15 s late.
- **Cause:** the engine yielded its turn, and looked at its context, only between series.
- **Fix:** a function of a long window does both before each step.
- **Cost:** an operator still keeps its turn for one stretch of steps.
- **Test:** `TestALongSeriesDoesNotOutlastItsTimeout`.
