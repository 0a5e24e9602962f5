# With no fault, status said "lacks writes" at a new epoch (partly fixed)

**Found by** an independent record of clients on three cores, after [the first fixes](status-flickers-when-busy.md).

**How it showed.** During a drain, or after a node was added, a poll or two left `converged`. The simulator showed it in 1 to 4 polls of 100, once each message took up to 60 or 150 ms.

**Causes and fixes.** A write that is under way when its shard's epoch changes can be saved by two members and refused by the third.

| Cause | Fix |
|---|---|
| That member looked for the write at once, but its coordinator had not had the refusal yet, and said that it was still in flight. The next look came a second later, and the one after that at the sync interval. | Once it has the refusal, the coordinator tells the member that it has a gap. |
| Status looked again only if the member that lacked writes had just been moved there. | It does so for any member, for 10 s after a change of epoch, unless that member is refilling or back from an outage. |

The same simulated drains then had no such poll in 3,500.

**Cost.** One empty call for each call that is refused for its epoch. In those 10 s a status that finds a real shortage takes 2 to 5 s.

**Left open.** The writes of a move do have two copies until repair has fetched the third. If that takes longer than status waits, status says so, and anything else would be false. On seven real nodes
that were drained in turn during a backfill, on four overloaded cores, that was 1 poll of 509. A longer wait would outlast callers' timeouts. A fix has to give those writes a third copy as they are saved, which changes rule 6 and was not tried.

**Tests.** `TestAWriteThatIsRefusedForItsEpochIsFetchedAtOnce`, `TestStatusOutwaitsAWriteThatIsRefusedForItsEpoch` and `TestStatusReportsAWriteThatStaysMissingAtANewEpoch`.
`TestKnownAMoveLeavesThreeCopiesThoughRepairIsSlow` is expected to fail.
