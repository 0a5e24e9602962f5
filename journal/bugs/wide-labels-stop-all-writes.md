# One tenant's wide labels stopped every tenant's writes

- **Found by** an independent test.
- **How it showed.** Three nodes of 1 GiB got 470,000 series, each with its own label of 900 bytes. Under half of the load was saved, and a sixth of the other tenants' writes failed, with no recovery.
- **Cause.** There were three. Labels of under 2 KiB counted towards no tenant's glut. The heads kept twice what they counted, since a page that the table has dropped lives until the last head with one of its series is flushed.
  And only a coordinator held a tenant back, so the node with the most room filled the other two, as did their fetches of what they had refused.
- **Fix.** A series with over 512 bytes of its own counts in each batch, and so in queues, heads and gluts. While the table overflows, heads count it twice.
  A tenant's allowance shrinks as the heads fill. Replicas and fetches leave the last eighth to small tenants.

  | On two cores, one run each | Small tenants' writes that failed, of about 2,000 |
  |---|---|
  | Before | 780 |
  | Wide series count, and the allowance shrinks | 389, at the guard's limit and at full heads |
  | Heads count them twice | 317, at full heads |
  | Replicas and fetches leave an eighth | 0, and 19 in a second run |

  With a core for each node, as the script asks, 342 failed before. None did afterwards in three runs, or in one with labels of 600 bytes.
- **An option that lost.** To evict no page that a head holds would take 500 MB for this tenant, beside heads that must flush it at each scrape anyway. It was not built.
- **Cost.** The wide tenant still has only 12,000 to 13,500 of its 23,500 rows a second saved, against 10,000 before. The manual now says how much memory such series need.
  A replica refuses a large tenant's writes, and a fetch by id fails, at seven eighths of the heads' bound. A link queues fewer wide rows.
- **What is left.** With two thirds of a core for each node, that tenant's backlog of queries can still take the heap to the guard's limit for a few seconds.
- **Tests.** `TestWideSeriesLeaveTheLastOfTheHeadsToOtherTenants` with three planted bugs, `TestABatchCountsEachWideSeriesOnce` and `TestHeadsCountThePagesThatAnOverflowingTableHasLeftToThem`.
