# A deleted tenant's alerts are still sent in a doubt

**Found** by an independent test of rules.

**How it showed.** A purged tenant's alerts were sent every minute while its shard had a doubt.

**Cause.** A refused reading keeps every head that the node had.

**Fix.** Groups are dealt again when a tenant changes, and those that its rule hides are stopped. No alert of a deleted tenant is sent.

**Cost.** None.

**Test.** `TestADeletedTenantsAlertsStopInADoubt`.
