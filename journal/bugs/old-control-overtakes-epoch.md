# An old control went unnoticed once its epoch had caught up

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers without the rows that a stand-in had saved, and a cluster that never converged.
- **Cause:** a node's latest epoch was compared with the fleet's. A control that has gone back gives out the same epochs again, one for each start.
- **Fix:** rule 15. Each record that a node remembers is compared with control's own for those keys. A member that has since left the shard remembers none, so that is a mark.
- **Cost:** a registration lists the names of the records.
- **Test:** `TestRule15AnOldControlIsFoundOutAfterItsEpochHasCaughtUp` and `TestRule15MembersThatHaveLeftAShardDoNotVouchForItAgain`.
