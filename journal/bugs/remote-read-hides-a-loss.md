# A remote read over an accepted loss was short, with no mark that Prometheus shows

- **Found by:** an independent test of reads.
- **Showed as:** Prometheus counted 100 of 200 saved rows, with no warning.
- **Cause:** an accepted loss and an unfinished restore refuse nothing, and remote read could mark them only by a header. No other call relies on a header.
- **Fix:** any gap refuses a remote read that lacks `partial_response=true`. Prometheus shows the refusal as a warning.
- **Cost:** such a read gets no rows for as long as it overlaps the loss.
- **Test:** `TestARemoteReadOverAnAcceptedLossMustAskForAPartialAnswer`.
