# A deletion that a rollback took back left its tenant out of a restore

Release 0.7.1 has this bug.

- **Found by** an independent test that drew backups, rollbacks and restores on real processes.
- **How it shows.** A tenant is deleted by mistake, a backup is made, and the site is rolled back. The next backup is partial, for a hole of another tenant. Its restore into a new cluster gives 0 of the tenant's 120 rows, and no mark. The report says that it left out deleted rows. The backup has them all.
- **Cause.** `Place.Cuts` let an earlier backup with a higher version of the rules outrank a partial one, which may have come through a node that was cut off and had old rules. After a rollback, the discarded branch has the higher version. A manifest did not say whether its rules were confirmed.
- **Fix.** A manifest records that the members confirmed its rules, and such a backup overrules those that it follows, as a whole one does. If an unconfirmed one lacks a cut of the backup that outranks it, its restore is refused, and names both ways on.
- **Not chosen.** Always going by the newest backup: one that came through a node that was cut off would bring back a deleted tenant. Marking the disputed rows: that needs a third kind of mark, which `--include-deleted` would have to end.
- **Tests.** `TestADeletionThatWasRolledBackLeavesNoTenantOutOfAPartialBackup` and `TestARestoreRefusesToGoByADeletionThatItsUnconfirmedBackupLacks`.
