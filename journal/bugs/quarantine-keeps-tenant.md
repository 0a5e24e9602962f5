# `0 B` and no warning, while files still had a purged tenant

- **Found by** an independent test of backups.
- **How it showed.** `tenants show` passed while quarantined parts on three nodes had 270 of 300 series.
- **Cause.** The count went by the live blocks of listed parts.
- **Fix.** For a tenant that is deleted for good, each node also lists its bucket and searches its log, and names a file that has the rows or cannot be read. A quarantined file stays until it is repaired or expires, since it may be the last copy of other tenants' rows.
- **Cost.** `stemma tenants` lists each node's bucket if it shows a deleted tenant.
- **Test.** `TestUsageWarnsOfADeletedTenantInAQuarantinedFile`.
