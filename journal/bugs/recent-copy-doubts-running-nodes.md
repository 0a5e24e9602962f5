# A recent copy of control cast doubt on nodes that had run throughout

**Found by** the simulator, in seed 9000263 of 422e3f8.

**How it showed.** Control's disks were put back by half a second. No node restarted, yet the rebuild opened doubts. They came after status had said `converged`, which failed the seed.

**Cause.** A rebuild trusted a running start only if it had seen something that the copy lacked. The others might have been admitted by the copy itself.

**Fix.** A start names the tenure that admitted it. It is trusted too if every node that knows better was told by that tenure or a later one (`forkedSince` in `internal/control/tenure.go`).

**The check was wrong too.** Status may say `converged` while control is away, and only the nodes can show that control is old. So a doubt can rightly open later, as for nodes that did restart.
After control has lost data, the simulator now waits until it has heard every node, and requires convergence again, within the same ten minutes.
A storm that puts control back excuses any doubt, this needless one too, so only the first test below guards the fix.

**Tests.** `TestARecentCopyOfControlCastsNoDoubtOnNodesThatRanThroughout`, and `TestRule15StartsThatAnOldControlAdmittedStayUncheckedAfterItRestarts` for the limit. Each fails without its clause.
