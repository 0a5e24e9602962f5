# A graph no longer than its window got a 422, though its answer and each step fitted

- **Found by:** an independent test of reads.
- **Showed as:** a day's graph of `sum(rate(x[1d]))` was refused over native histograms or two tenants, while each eighth of it was answered.
- **Cause:** such a graph is cut by operand, since fewer steps need nearly the same rows. If an operand's points did not fit, nothing else was tried.
- **Fix:** whatever still does not fit is cut by time, down to one step. The series of those runs count once.
- **Cost:** each run reads its rows again, and a query that cannot fit tries a few more sizes before its 422.
- **Test:** `TestAGraphWhoseAnswerAndStepsFitIsAnswered`.
