# A node that was down through many restarts of control puts shards in doubt when control is restored

Found by an independent test of the fix of [stopped-node-makes-suspects](stopped-node-makes-suspects.md). It is what that fix leaves, and b277ae0 does not have it.

**How it shows.** One node is down while all of control restarts ten times, and the other nodes restart. Control is put back from a backup older than all that, and the node starts.
The others become suspects, and queries are refused until the doubts are dismissed. No answer is wrong. With seven restarts there is no doubt.

**Cause.** A tenure names eight earlier eras. A waiting disk whose era has dropped off that list counts as knowing better.

**What was considered.** Trusting a start if the disk's epochs are below the oldest that the list names. But an old copy of control that has restarted as often, and caught up in epochs, looks the same.
The old disk that it proved would keep its proof, so a needless doubt would become a short answer.

**Fix.** [Control no longer acquits a disk](../control-never-acquits.md), so there are no suspects, and no proof to take back.

**Test.** `TestANodeThatWasDownForManyTenuresRaisesNoDoubt`.
