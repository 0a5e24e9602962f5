# Rules ran on while two slow disks refused every write

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** With syncs of 4 s on two nodes, eight of twelve alerts on absence fired, and up to 20 recorded rows stayed short.
- **Cause:** A member said that it could not commit only while one sync was 3 s old. A write fails sooner, since it also waits for the sync before its own.
- **Fix:** Routers [report what senders are told](../one-record-of-an-outage.md).
- **Test:** `TestRulesWaitForASenderThatQueuesAndBacksOff`.
