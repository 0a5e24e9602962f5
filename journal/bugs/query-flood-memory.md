# Many ordinary queries at once passed the budget

- **Found by:** an independent test of queries' memory.
- **Showed as:** 521 to 631 MiB on a node with a budget of 256, for 300 graphs of 7,000 series at once. Hardly any was answered.
- **Cause:** a page was charged only once it had come, and was held while its query waited for memory. Nothing bounded how many were in that state.
  On the replica, a page of evaluated series could also be several times what had been reserved for it, since its slices were sized by their rows.
- **Fix:** a node has room for eight large pages on their way (`query/shard.go`), which tenants share. A read that finds none asks for a small page, and waits only if the replica says
  that it would be larger. Slices are also sized by the groups that they may add.
- **Cost:** a query with large pages reads at most eight shards at once, and four beside another tenant, where it read 32. Budgets over 4 GiB allow more.
  A read that has to wait takes one more call. Messages gain a field.
- **Result:** 154 MiB, and 34 of the graphs were answered within their 20 s.
- **Test:** `TestFewLargePagesWaitToBeChargedAndSmallOnesPassThem`.
