# One long-stopped node put every shard in doubt when control was restored

**Found by** an independent test of the fix of [old-control-proves-an-old-disk](old-control-proves-an-old-disk.md), which brought it.

**How it showed.** A node was stopped, and then control and the other nodes were restarted, as in an upgrade. Later control was put back from a backup, and that node started. The others had run throughout,
but all became suspects, and every query was refused until the doubts were dismissed.

**Cause.** A waiting disk that was ahead of the backup counted as knowing better than any start whose tenure it had never followed, even if that tenure had inherited all that the disk knew.

**Fix.** It does not count against a start whose tenure's past has its era, its epochs, its orders and its records.

**Cost.** None. A [sibling](restored-control-suspects-the-others.md) is open, and so is the case of [more than eight restarts of control](long-stopped-node-makes-suspects.md).

**Test.** `TestAStoppedNodeRaisesNoDoubtOfAStartWhoseControlKnewAllThatItDoes`.

That fix has since been replaced: [control no longer gives such a proof](../control-never-acquits.md).
