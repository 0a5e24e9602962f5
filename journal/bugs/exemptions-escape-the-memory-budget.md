# Rows that many deletions cover take memory that nothing counts (open)

- **Found by** an independent test.
- **How it shows.** After 100 deletions of a metric, one write of 500,000 of its rows took a node with a budget of 1 GiB to about 3 GiB. The write got a 503.
- **Cause.** `Collector.add` charges for a row before `Policy.Exempt` adds 8 bytes to it for each deletion that covers it. The log and each peer get those bytes with every row.
- **A possible fix.** Charge and cut batches by their size with exemptions, and encode a repeated extra once.
- **Test.** `TestKnownExemptionsCountTowardsAWritesMemory`.
