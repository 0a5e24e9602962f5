# No check counted rows that had turned up after their loss was accepted

**Found by** an independent test of the operator's tools.

**How it showed.** A hole was accepted, and then filled by a salvage. The disks were replaced in turn. Each node was ready with no parts, `ok-to-stop` said yes, and a quarter of the rows was lost.

**Cause.** The count of copies left out accepted writes, whether or not a holder had them. The simulator did the same with rows that it had once destroyed.

**Fix.** An accepted write is left out only if no holder shows it. The simulator counts a row again once three nodes hold it.

**Cost.** Status checks a shard with an accepted hole the long way, and asks the holders about the days of that hole at each poll.

No record says that rows came back until they have three copies, so their only copy may be on a silent node. `forget` therefore needs `--force` for a holder of any accepted hole that no running node has filled.

**Limit.** Answers stay marked partial. See also [second-loss-raises-no-hole](second-loss-raises-no-hole.md).

**Tests.** `TestRecoveredRowsOfAnOpenDayCount`, `TestRecoveredRowsOfAClosedDayCount` and `TestTheLastCopyOfRecoveredRowsIsNotForgotten`.
