# A restore revived the rows of a second purge that no backup had

- **Found by** a review of the code, and reproduced on real processes.
- **How it showed.** A tenant was purged and reopened, backed up, and purged again. After a rollback, `repeat-purge` and a restore brought back what it had saved between the two purges.
- **Cause.** The rollback took every record of the second purge, and the place never had one. So only the operator can know of it, but the manual said never to repeat `delete --now`.
- **Fix.** `repeat-purge` prints the time up to which the place knows, and the runbook has `delete --now` and `reopen` follow it for any later purge.
- **A second bug.** That sequence, like any second purge of a tenant with rule groups, made the restore exit 1 and began a new history, which kept the purged rows for a retention.
  The check for [a repeated purge](repeated-purge-erases-reopened-rows.md) took the tenant's annex for a tenant with no record of its reopening. It judges the annex by its owner.
- **Test.** `TestASecondDeletionErasesTheGroupsThatWereLoadedSinceTheFirst`.
