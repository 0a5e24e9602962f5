# A delta kept a purged tenant's labels

- **Found by** a trial on real processes, before any release had deltas.
- **How it showed.** A node was down during `tenants delete --now`, with the tenant's rows in its log. It returned, and flushed them together with other tenants' later rows. The rows were erased, but the delta still listed their labels.
- **Cause.** A file was discarded only if the purge covered all of a section's times, and a delta's times are those of the whole flush.
- **Fix.** A delta is discarded if it lists the tenant and the purge covers any of its times. No whole file is made from a part whose purged rows are yet to be erased.
- **Cost.** The deltas that need the discarded one go too, so that shard's open day is scanned until it has been indexed again.
- **Left open.** By reading the code, a whole file that a node wrote before it heard of the purge still passes, if its section also has rows from after the purge.
- **Test.** `TestADeltaThatSpansAPurgeCountsAsHavingItsLabels`. No test covers the wait for the erasing.
