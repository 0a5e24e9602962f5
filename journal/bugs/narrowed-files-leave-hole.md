# After an upgrade and `--undo`, a restore no longer filled a hole

- **Found by** an independent test of [an earlier fix](rollback-reuses-erased-files.md). It came with that fix, and was never released.
- **How it showed.** b277ae0 backed up while a tenant was deleted. After an upgrade and `--undo` the cluster lost a day, and a restore left a hole on that tenant's keys.
- **Cause.** Any cut of b277ae0 that had gone back counted as an undone purge, so files with no rows of the tenant lost its keys.
- **Fix.** It counts only if the tenants' rules have no later version than the manifest's. An undoing makes one, and putting a site back does not.
- **Cost.** A site that was put back, and whose rules then passed that version before a backup, [is not noticed](rollback-without-a-record.md).
- **Undone.** With [histories](../backup-histories.md) every such cut counts again. The restore gives the tenant's rows under new ids, and the hole stays until it is accepted.
