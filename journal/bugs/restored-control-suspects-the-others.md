# A start that a restored control lets in can make suspects of the others

Found by an independent test of snapshots. It is a cost of the fix of [old-control-proves-an-old-disk](old-control-proves-an-old-disk.md).

**How it shows.** Control is backed up, and nothing changes before one node stops. Control and the other nodes restart. Control is then put back, and the stopped node is the first to reach it.
The rebuild suspects the others, which have run throughout, and their shards are in doubt. No answer is wrong, and the doubt can be dismissed.

**Cause.** Two tenures have gone on from the same records, and each has admitted starts. Nothing says which of them is the old copy.

**What was considered.** Ignoring the witnesses that follow the control which is being rebuilt. But that one may be the true control, and the other an old copy on replaced machines. Its old disk would then keep its proof.

**Fix.** [Control no longer acquits a disk](../control-never-acquits.md), so there are no suspects, and no proof to take back.

**Test.** `TestAStartThatARestoredControlLetsInPutsNoOthersInDoubt`.
