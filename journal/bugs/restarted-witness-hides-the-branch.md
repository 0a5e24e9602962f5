# An old disk keeps its proof if the only node that knew better has restarted

**Open.** Found by an independent test of the fix of [absent-old-disk-keeps-its-proof](absent-old-disk-keeps-its-proof.md).

**How it shows.** Control and one member are put back to that member's clean stop, with its seal gone, and the old control proves it. A second member, which had missed all that followed, turns to that control.
Control is then emptied, and rebuilt as the third starts. The old disk stays proven. While the third is cut off from its peers, 20 of 20 exports lacked saved rows, unmarked. They were whole once it was back.

**Cause.** The rebuild finds the branch by the last epoch that control told each witness. A node stores that only along with a change, such as one of its records, so a restart can lose it.

**Not tried,** since it was found too late to test. A node could store that epoch whenever it rises, at the cost of a write on every node for each epoch.

**Test.** `TestKnownARestartedWitnessShowsThatAnOldControlProvedAnOldDisk` is expected to fail.
