# A backup forgot a gap that ended while it ran, and lacked its rows

- **Found by** an independent test of backups.
- **How it showed.** A backup began during a doubt, and one read failed. A salvage settled the doubt before the retry. The backup was `whole`, and after its restore 21 of 150 tenants had short answers with no mark.
  An interrupted restore that was run again did the same.
- **Cause.** What a shard owes was fixed at its first survey, so that a backup under load ends. Its gaps were those of its last.
- **Fix.** What it owes is fixed again whenever a gap of that survey has gone.
- **Cost.** Such a backup also copies the writes that came meanwhile.
- **Tests.** `TestABackupCopiesTheRowsThatEndAGapWhileItRuns`, `TestABackupBesideALastingGapLeavesLaterWritesToTheNext`.
