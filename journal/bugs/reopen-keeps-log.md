# A reopened tenant's purged rows stayed in a node's log

- **Found by** an independent test of backups.
- **How it showed.** A node that was down during `delete --now` and `reopen` still had the rows in its log and heads 70 s after its start.
- **Cause.** The eraser looked at logs only while the rule had a deletion, which reopening removes.
- **Fix.** A recent purge stays hurried after a reopening. For any other, each start searches its log once for rows before the purge's time. The purged row that PromQL showed was a lead-in from before the tenant's rule, which selections no longer read.
- **Cost.** One read of the log's writes on that tenant's shards and purged days.
- **Later.** `reopen` now waits for every node, so only an old disk or a node of 0.6.0 leads here.
- **Tests.** `TestANodeThatMissedAPurgeAndAReopeningClearsItsLog` and `TestANameIsReopenedOnlyOnceNoNodeHasItsRows`.
