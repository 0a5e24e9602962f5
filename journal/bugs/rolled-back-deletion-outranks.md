# A deletion that a rollback took back still leaves its tenant out of a restore

This bug is open. Release 0.7.1 has it too.

- **Found by** an independent test that drew backups, rollbacks and restores on real processes.
- **How it shows.** A tenant is deleted by mistake, a backup is made, and the site is rolled back. The next backup is partial, for a hole of another tenant. Its restore into a new cluster gives 0 of the tenant's 120 rows, and no mark. The report says that it left out deleted rows. The backup has them all.
- **Cause.** `Place.Cuts` lets an earlier backup with a higher version of the rules outrank a partial one, which may have come through a node that was cut off and had old rules. After a rollback, the discarded branch has the higher version. A manifest does not say whether its rules were confirmed.
- **The design that would end it.** A manifest records that control confirmed its rules, and such a backup overrules those that it follows, as a whole one does. Where an unconfirmed one is outranked, the restore marks the rows that only the outranking backup's cuts leave out.
- **Not chosen.** Always going by the newest backup. One that came through a node that was cut off would bring back a deleted tenant.
- **To avoid it,** create a whole backup after a rollback. `--include-deleted` applies no cuts, and so also gives the tenants that were rightly deleted.
- **Test.** `TestKnownADeletionThatWasRolledBackLeavesATenantOutOfAPartialBackup`.
