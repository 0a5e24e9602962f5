# Recordings gave a silent sender only 45 s

- **Found by:** the authors of 0.8.0, whose manual stated it.
- **Showed as:** A sender that backed off for longer left short values for good. Release 0.7.1 had waited for four minutes.
- **Cause:** The wait had been cut so that a series which ends in an outage delays no alert.
- **Fix:** Recordings [wait for up to four minutes](../one-record-of-an-outage.md#silent-senders) while a series has yet to return. Alerts on raw series keep their minute, and those on such a recording wait with it.
- **Test:** `TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit`.
