# An old disk keeps its proof if the only node that knew better has restarted

Found by an independent test of the fix of [absent-old-disk-keeps-its-proof](absent-old-disk-keeps-its-proof.md).

**How it shows.** Control and one member are put back to that member's clean stop, with its seal gone, and the old control proves it. A second member, which had missed all that followed, turns to that control.
Control is then emptied, and rebuilt as the third starts. The old disk stays proven. While the third is cut off from its peers, 20 of 20 exports lacked saved rows, unmarked. They were whole once it was back.

**Cause.** The rebuild finds the branch by the last epoch that control told each witness. A node stores that only along with a change, such as one of its records, so a restart can lose it.

**What was tried.** A node stored that epoch whenever it changed, in a write that no ack waited for. The test passed, and on real processes 20 of 20 exports were refused, in all three variants.
Restarts of the site, an emptied control and one lost disk raised no doubt in the simulator. It was left out for these reasons:

- The extra write changes the schedule of simulated runs. `TestARebuildEndsWithoutAnyMemberOfAShard` then fails on seed 2, with a doubt that the checker finds unexplained.
  It fails in the same way without the change on other seeds, such as 23 and 49. There was no time to settle that, or to run the other stories and the planted bugs.
- The case then ends in a doubt, and queries are refused until an operator ends it. With a witness that ran throughout, it heals by itself.
- A node that dies before its next heartbeat is answered, which can take 4 s, still has nothing to show.

**Fix.** [Control no longer acquits a disk](../control-never-acquits.md), so there are no suspects, and no proof to take back.

**Test.** `TestAnOldDiskIsUnprovenAlthoughTheOnlyWitnessHasRestarted`.
