# A start that ends just after it has registered loses the seal

**Found by** an independent test of restarts, and then shown in the simulator.

**How it shows.** A node is stopped or killed after control has registered its start, and before the store has begun. Its next start is unsealed. If a peer has lost its disk meanwhile, that is a doubt, which an operator can dismiss.

**Cause.** Registering raises the start count, which voids the last start's mirror. The new start has yet to leave its own.

**Fixed for a stop.** A start that is told to stop makes no new attempt to register, but has 2 s more for one that is under way and for beginning the store. It then stops as any other does, and leaves a seal.
The cost is that a start which waits for control can take 2 s longer to stop. If control's answer is lost, or the disk or the bucket takes longer, the seal is still lost.

**A [limit](../../docs/guarantees.md#limits) for a kill.** Control could accept the very mirror that the last start registered with, since a start replaces that before it commits. That was tried, and left out: a disk and a seal that were put back together
from before a start that did run look the same, and `TestWhatAStartKeeps` requires such a mirror to be void.

**Tests.** `TestAStopJustAfterRegisteringKeepsTheSeal`. `TestAKillJustAfterRegisteringBesideALostDiskIsADoubtToDismiss` requires the refusal.
