# After a site was put back twice, a tenant's last copy could not be restored

- **Found by** an independent test of [an earlier fix](two-purges-rollback.md). It came with that fix, and was never released.
- **How it showed.** A tenant was purged, the site was put back, and the tenant wrote on that day. Another was then purged, the site was put back again, and it lost the day.
  Restores lacked the first tenant's later rows, though their file was intact.
- **Cause.** The second time, the first purge was read again from an old manifest and given a new revival. That reached the files written in between, which had never been erased but had no row from before that purge.
- **Fix.** An old manifest's purge keeps the revival that a later backup has recorded for it. That holds too if a further purge of the same tenant had displaced the revival.
- **Cost.** None. The same manifests are read.
- **Test.** `TestAPurgeThatWasFoundUndoneReachesNoLaterFile`.
