# A restore said that a reopened tenant had its purged rows

- **Found by** an independent test of backups.
- **How it showed.** After `delete --now` and `reopen`, `restore --tenant` exited 0 and the cluster had none of the 480 rows.
- **Cause.** The cluster's cut was compared with `--to`, and not with the rows.
- **Fix.** It is compared with [each day's rows](restore-unknown-tenant.md). Hidden days are named, with exit 1. A restore of all tenants says how many the cluster hides.
- **Cost.** A restore of one tenant exits 1 if its retention has hidden a day since the backup.
- **Test.** `TestARestoreOfATenantSaysWhyItGaveNoRows`.
