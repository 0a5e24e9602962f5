# A relabelled series refused its rightful sender for three minutes

- **Found by:** independent tests, one of them with Prometheus 3 and the manual's own `--drop-labels`.
- **Showed as:** a 400 with `merged_series`, with no fault, for a new pod whose first row shared a request with the old one's stale marker. So it was for one that came soon after a restart of the nodes, and for a live pod after somebody had corrected its past rows.
- **Cause:** the counter saw no times. It took a first sighting, a stale marker and an import of old rows alike for a contest, and then waited three minutes by its own clock.
- **Fix:** from cluster version 9 it is told each row's time, and refuses only rows that [interleave with another's](../relabelling.md#two-series-that-become-one).
- **Cost:** about 110 bytes a series in place of 40, and a few more bytes a row in the call to the counter. Of two live senders, the first rows are now taken even if they share a request, unless their times overlap.
- **Test:** `TestNoSuccessorLosesARow`, `TestLiveSendersDoNotTakeTurns` and `TestAStaleMarkerEndsNoSuccessorsSeries`.

This was reported as `replaced-pod-refused-in-one-request`, `replaced-pod-refused-after-a-restart` and `correction-locks-out-the-sender`.
