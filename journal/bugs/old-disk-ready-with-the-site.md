# A node on an old disk was ready at once, if the whole site restarted with an empty control

**Found by** a review of the fix of [no-node-ready-after-rebuild](no-node-ready-after-rebuild.md), which caused it.

**How it showed.** In the simulator a member, and a keeper, were ready with none of the rows that their disks had lost.

**Cause.** No disk has a count after such a restart. Waiting for all rows had left no node ready, so none waited at all.

**Fix.** Each waits for its own share of the rows that are short of a copy: those of its shards' open days and of its shelves that it does not hold, and late rows of its shards
of which its disk did not know. An intact node has none, whatever the others lack. After 15 s, a shard that has too few members to be counted is taken for what they know,
and rows that only an absent node can have are not waited for. The wait is stored, so a restart does not end it.

**Cost.** Each node takes one census before it is ready. Beside a dead node that takes 15 s.

**Tests.** `TestAnOldDiskInASiteThatRestartsWithAnEmptyControlIsNotReady`, `TestLateRowsThatAnOldDiskHasLostAreWaitedForAfterASiteRestart` and
`TestAnOldDiskBesideADeadNodeKeepsOnlyItselfUnreadyAfterASiteRestart`.
