# One machine's clock dated a backup, and the expiry deleted all others

- **Found by** an independent test of backups.
- **How it showed.** The clock of the machine with the node and the nightly job jumped 60 days ahead. `expire --keep-within 30d` then deleted every earlier backup, and exited 0.
- **Cause.** While the node doubted the time, the command went by its own clock if that was later. The jump was what caused the doubt.
- **Fix.** A backup always has the node's time, which has passed even in doubt.
- **Cost.** A backup that is made during a doubt may be dated early.
- **Test.** `TestABackupIsNotDatedByAClockThatHasJumped`.
