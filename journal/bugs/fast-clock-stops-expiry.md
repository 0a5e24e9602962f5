# One backup by a fast clock stopped expiry by age

- **Found by** an independent test of the fixes to backups.
- **How it showed.** After one backup that was dated a year ahead, `--keep-within` kept every later one and exited 0.
- **Cause.** [Keeping from the oldest young backup](keep-within-slow-clock.md) believed dates and ids in the future, and later ids follow the wrong one.
- **Fix.** A date or id that lies past both the clock and the newest backup is ignored. If both do, the next backup's date stands in.
- **Cost.** None.
- **Test.** `TestABackupByAFastClockDoesNotStopExpiry`.
