# A restore of a misspelt tenant exited 0

- **Found by** an independent test of backups.
- **How it showed.** `restore --tenant Svc-7` said that an empty cluster already had the rows.
- **Cause.** Writes on the tenant's keys passed for its rows, though a write spans a whole shard.
- **Fix.** A day counts only if a file of it has a row of the tenant at the selected times.
- **Cost.** A footer or a few are read first for each day.
- **Test.** `TestARestoreOfATenantSaysWhyItGaveNoRows`.
