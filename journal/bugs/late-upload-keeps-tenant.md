# A late upload brought a purged tenant back unseen

- **Found by** an independent test on S3.
- **How it showed.** S3 completed an upload after the part had been erased and deleted. `tenants show` said `0 B` with no warning.
- **Cause.** Only a start or a scrub listed the bucket.
- **Fix.** [The count lists it](quarantine-keeps-tenant.md), warns, and has the file adopted, so that it is erased. An upload that ends after the count is found by the next count or scrub.
- **Cost.** As there.
- **Test.** `TestUsageWarnsOfADeletedTenantInALateFile`.
