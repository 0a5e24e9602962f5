# Two tenants' deletions of series stopped every tenant's writes

- **Found by** an independent test.
- **How it showed.** Two tenants each made 100 deletions of 140 selectors with a short character class. Each node held 620 MiB and control 1 GiB, all writes got a 503, and a restart did not help.
- **Cause.** A deletion kept its compiled selectors for life, in no pool. Prometheus lists all 256 values of such a class, which takes 20 kB for ten characters.
- **Fix.** A deletion keeps only the text of its matchers. Compiled expressions live in one cache of 16 MiB for the process, and one whose list would be far larger than its text is compiled by Go's matcher instead.
  That bounds the memory for deletions that are stored already. A tenant's new deletions can have 1,000 expressions, so that no tenant makes each of its series recompile thousands.
- **Option that lost.** Charging the compiled selectors to a pool would have refused the writes of a tenant whose deletions are purged, and so cannot be undone.
- **Test.** `TestStoredDeletionsTakeBoundedMemory`.
- **Cost.** Each match of an expression takes the cache's lock. Where the tenants in use have more than about 8,000 different expressions, some are compiled again and again.
