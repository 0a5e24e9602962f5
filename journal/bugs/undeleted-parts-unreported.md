# `0 B` and no warning, while the bucket refused deletions

- **Found by** an independent test on S3.
- **How it showed.** A node's old part stayed in the bucket with all the tenant's rows.
- **Cause.** A part that waits to be deleted has left the index, by which the count went.
- **Fix.** [The bucket is listed](quarantine-keeps-tenant.md).
- **Cost.** As there.
- **Test.** `TestUsageWarnsOfADeletedTenantInAnUndeletedFile`.
