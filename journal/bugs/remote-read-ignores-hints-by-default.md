# A remote read with an `offset` got all the times in between

- **Found by** an independent test.
- **How it showed.** With Prometheus's default of `read_recent: false`, `m - m offset 6d` read five days of rows that it threw away.
- **Cause.** Prometheus cuts a request short of its own data, and leaves the hints alone. `timesOf` ignored hints that lay outside the request.
- **Fix.** Such a request gets no series.
- **Cost.** None.
- **Test.** `TestARemoteReadWhoseHintsLieOutsideItGetsNoSeries`.
