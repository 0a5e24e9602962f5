# After a site was put back from before a purge, whole backups lacked that tenant

- **Found by** an independent test of backups. b277ae0 has it too.
- **How it showed.** A tenant was purged and a backup ran. The whole site was then put back to a cold copy, which had the tenant. Every later backup said `whole` and copied nothing, and its restore gave none of the tenant's rows.
- **Cause.** A file claims the same writes after purged rows are taken out of it, and nothing recorded the purge. So those writes counted as held.
- **Fix.** A backup records the purges, in `ID.begun` and in its manifest. One that finds a purge undone records a *revival*, which later ones keep. An earlier file of those days that has no rows of the tenant
  is then listed without the tenant's keys, so the cluster is asked for them again. The same holds when it is judged as a last copy. The files of a backup whose record cannot be read serve only as last copies.
  For a manifest of b277ae0 or earlier, a cut that has gone back with no later version of the rules counts as an undone purge.
- **Cost.** Three optional keys in the manifest, and `ID.begun` is no longer empty. b277ae0 calls a file that is listed without some keys damaged. After a manifest was unreadable, what that backup had copied is copied again.
  Many revivals are slow. A site whose tenants each had a retention was put back by two days, with 38 files in a place of b277ae0, on a busy machine. With 3,000 tenants, the first restore and each of the next two backups took 1 s instead of 0.2 s.
  With 12,000 they took 5 to 6 s, and 7 to 23 s in another run, and the manifest grew from 0.4 to 2.1 MB. A restore of a new backup took 0.2 s again.
- **Considered.** Dropping the erased files would lose the other tenants' rows that were saved after the cold copy, which only the place has.
- **Follow-up.** An independent test found two bugs in this fix, [a misread](misread-disclaims-last-copy.md) and [a hole that stayed](narrowed-files-leave-hole.md). It also found four cases that it had missed:
  [a restore](restore-erased-after-rollback.md), [an overtaken backup](overtaken-backup-unrecorded-purge.md), [two purges](two-purges-rollback.md) and [a deleted manifest](deleted-manifest-rollback.md).
  The next test found that the fix for two purges failed [at a second rollback](second-rollback-disclaims-last-copy.md).
- **Replaced.** It left three losses: [a lost record](rollback-without-a-record.md), [a place of d3e39d4](d3e39d4-purge-unnoticed.md) and [a reopened tenant's rows](rollback-drops-reopened-rows.md).
  [Histories](../backup-histories.md) took the place of revivals.
- **Tests.** `TestBackupsOfASiteThatWasPutBackHaveTheRowsThatHadBeenPurged` and `TestLastCopiesOutliveASiteThatIsPutBack`.
