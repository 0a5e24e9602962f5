# One misread made every later backup drop a tenant's last copy

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). It came with that fix, and was never released.
- **How it showed.** The first backup after a revival misread a file whose rows the cluster had lost. All later ones lacked that tenant's rows of it, though the file was intact.
- **Cause.** A file that could not be read was listed without the tenant's keys, and no later backup looked again.
- **Fix.** Each backup looks again at a file that is listed without them, and gives the keys back if it has the rows.
- **Cost.** While a revival stands, each backup reads the footers of the earlier files of its days.
- **Test.** `TestAMisreadCostsNoLastCopyOfARevivedTenant`.
