# After a site was put back, a restore could keep a tenant from being reopened

- **Found by** an independent test, on real processes. No release has it.
- **How it showed.** A tenant was purged, reopened and written to, and the site was put back to a copy from before the reopening. A `restore` gave it the later rows, which stayed hidden. `tenants reopen` was then refused, and the only way on was to purge them.
- **Cause.** A cluster is given its own hidden rows, since an undo needs them. But a reopening now requires that no node has a row of the tenant.
- **Fix.** The outline names the tenants that are deleted for good. If the files have rows of one from after its purge, the restore leaves its rows out, claims none of its keys on those days, and says to reopen it and restore again.
- **Tried.** Going by the rules in the manifest, which needs no reads. But a backup that is made after the site was put back lists the same files, and says that the tenant is deleted.
- **Cost.** While any tenant is deleted for good, a restore into the same cluster reads the footers of the selected days since then.
- **Test.** `TestASiteThatWasPutBackToBeforeAReopeningGetsItsRowsOnlyOnceThatIsRepeated`.
