# A wiped node was ready while the node that took its rows over stayed away

**Found by** a review of the code.

**How it showed.** A seat moved, its former holder was wiped, and the new member died before it had copied the open days. The wiped node was ready 15 s later, with
those on two copies. So was a former keeper whose successor was in another zone, if a keeper of its own zone was there.

**Cause.** Only the records say which rows a wiped node may have had, and one that held nothing took itself off a shard's record at once. On a shelf, the successor
was guessed from the zones.

**Fix.** A node stays on its shards' records until its wait is over, and nothing is guessed for a node that a record names. So that the wait still ends, members
list the rows that every owner which is there has, and that lack only the copy of one that is away. The waiting node fetches those itself (`admin/spares.go`),
and deletes them like any former holder.

**Cost.** If a keeper is away and the members have not seen it hold a shelf's rows, a wiped former keeper copies them although its successor has too. Shards that
it has left are not joined until it is ready.

**Limit.** A forgotten id is on no record, so it cannot hold a copy that counts. It waits, unless the owners are in three zones and the one in its own is there.

**Tests.** `TestAWipedNodeMakesUpForTheSuccessorToItsSeat` and `TestAWipedNodeMakesUpForTheSuccessorToItsShelfInAnotherZone`. Two older stories required a node to
stay unready where it now makes the copy. They now keep it from fetching for that time.
