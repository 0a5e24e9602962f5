# A suspect that restarted during the rebuild was ready without its rows

**Found by** an independent test of the fix of [old-control-proves-an-old-disk](old-control-proves-an-old-disk.md).

**How it showed.** A node on an old disk, which an old control had let in, restarted before it heard the rebuild's result. It was ready while its lost rows were on two copies.

**Cause.** Only the running start began a suspect's refill. Control had that start's count of commits, so the next one did not look old.

**Fix.** The rebuild notes in the node's entry that its next start has lapsed. It does so for a suspect, and for a waiting disk that it marks. The note goes when the running start has a mark cleared, by which time it has stored its refill.

**Cost.** A suspect that has no mark to clear counts the copies of all rows at its next start, before it is ready. The entry uses a field that it had.

**Passed over.** Leaving the suspect's count at 0. The active controller remembers the count from its heartbeats, and would store it again.

**Tests.** `TestRule15AnOldDiskThatRestartsIsNotReadyWithoutItsRows` and `TestRule15AnOldDiskThatHasRecoveredRestartsLikeAnyNode`.

That fix has since been replaced: [control no longer gives such a proof](../control-never-acquits.md).
