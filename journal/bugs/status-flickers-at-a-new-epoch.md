# With no fault, status said "lacks writes" at a new epoch (fixed)

**Found by** an independent record of clients on three cores, after [the first fixes](status-flickers-when-busy.md).

**How it showed.** During a drain, or after a node was added, a poll or two left `converged`. The simulator showed it in 1 to 4 polls of 100, once each message took up to 60 or 150 ms.

**Causes and fixes.** A write that is under way when its shard's epoch changes can be saved by two members and refused by the third.

| Cause | Fix |
|---|---|
| That member looked for the write at once, but its coordinator had not had the refusal yet, and said that it was still in flight. The next look came a second later, and the one after that at the sync interval. | Once it has the refusal, the coordinator tells the member that it has a gap. |
| Status looked again only if the member that lacked writes had just been moved there. | It does so for any member, for 10 s after a change of epoch, unless that member is refilling or back from an outage. |

The same simulated drains then had no such poll in 3,500.

**Cost.** One empty call for each call that is refused for its epoch. In those 10 s a status that finds a real shortage takes 2 to 5 s.

**The writes themselves.** The writes of a move still had two copies until repair had fetched the third, and if that took longer than status waits, status rightly said so. On seven real nodes
that were drained in turn during a backfill, on four overloaded cores, that was 1 poll of 509.

Now the coordinator keeps each write of a move, and each that a member refuses for its epoch. Once the write is saved and the move is over, it sends it under the new record to the members that lack it.
That copy is what repair would have fetched, and never counts toward saving, so rule 6 is unchanged. Sending to the joiner during the move was rejected: it would hold rows for a shard that it may never join.
A coordinator keeps at most a link's queue of such writes, for ten seconds. After a split or a join this needs cluster version 7, since a write's keys then differ from its record's.

**Tests.** `TestAWriteThatIsRefusedForItsEpochIsFetchedAtOnce`, `TestStatusOutwaitsAWriteThatIsRefusedForItsEpoch` and `TestStatusReportsAWriteThatStaysMissingAtANewEpoch`.
`TestAMoveLeavesThreeCopiesThoughRepairIsSlow` and `TestTheWritesOfAMoveReachTheJoinerWithoutRepair` cover the second delivery.
