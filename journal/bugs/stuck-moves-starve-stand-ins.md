# Moves that could not finish kept a lost zone from its stand-ins

- **Found by:** an independent test of overload. It came with the [bound on a zone's moves](zone-cut-collapse.md), and is in no release.
- **Showed as:** a zone of 30 nodes died while the disks of three busy nodes of another hung. After 97 s, none of the 168 shards with two sound members had a stand-in.
- **Cause:** the busiest shards got all 32 moves. Those never finished, and each that was abandoned made room for another like it.
- **Fix:** a move beside a member that cannot work counts only against others of its kind. For faults that control cannot see, a shard whose last move was abandoned goes last.
- **Cost:** up to twice as many moves can be under way, if half of them are stuck.
- **Test:** `TestMovesBesideFailedDisksHoldUpNoOtherStandIn` and `TestShardsWhoseMovesWereAbandonedGetStandInsLast`.
