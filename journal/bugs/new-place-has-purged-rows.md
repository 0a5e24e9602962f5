# A new backup place got a purged tenant's rows

- **Found by** an independent test of the runbooks.
- **How it showed.** `tenants show` passed while the rows were still in heads, and a backup made at once had all 10,000.
- **Cause.** Rows in a log counted as 0 B, and a backup copied blocks whether or not their node had erased them yet.
- **Fix.** [The count searches the log](quarantine-keeps-tenant.md). A backup leaves purged rows out of what it stores.
- **Cost.** Blocks that may have purged rows are decoded.
- **Test.** `TestUsageWarnsOfADeletedTenantInALog`, `TestABackupLeavesOutRowsThatTheNodesHaveYetToErase`.
