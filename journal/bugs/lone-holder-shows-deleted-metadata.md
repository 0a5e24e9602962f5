# A node that was cut off showed a deleted tenant's metadata

- **Found by** an independent test of recorded requests.
- **How it showed.** In a zone that was cut off, `metadata` listed entries from before a confirmed deletion. Its warning said only that some might be missing.
- **Cause.** A deletion is confirmed once two members of each shard have it, and the read believed the third alone.
- **Fix.** If only one holder answers, the node asks control for the tenant's rule.
- **Cost.** With control out of reach too, the read gets a 503.
- **Test.** `TestANodeThatMissesADeletionAndItsUndoBringsBackNoMemos`.
