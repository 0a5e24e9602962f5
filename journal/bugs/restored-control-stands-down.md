# A restored control can stand down for machines that are gone

**Found by** an independent test of control.

**How it shows.** Control is backed up, one of its machines is replaced, and it is restarted. Later it is started from that backup while another machine is replaced.
It says that it has been replaced by the processes at its former addresses, and a restart does not cure that. Running nodes go on, and no answer is wrong.
Starting all its processes on empty directories works, as the message says.

**Cause.** The backup's rank and one move are below the rank that the nodes follow, and the addresses differ. To `movedTo` in `control/tenure.go` that is a successor.

**What was tried.** Taking two sets that share most of their addresses for the same machines. That cured the test, and the stories of rival controls still passed.
But such sets can both run: of three machines two are replaced, one of them at its old address. If the old two then restarted, they would outrank their successors.
That would widen [control-yields-to-old-machines](control-yields-to-old-machines.md), in which two controls run at once, so it was left out.

**Fix.** That rule, but only for the very tenure that took other addresses, and only against one that does not know it. Old machines that restart have not moved, so they still stand down.

That left out a restored control which restarts before any node has reached it. So the rule also holds for later tenures, until a node has followed one.

**Cost.** A number and a flag in control's head, and one commit after control takes other addresses.

**Tests.** `TestControlIsRestoredFromBeforeAnotherMachineWasReplaced` and `TestARestoredControlRestartsBeforeAnyNodeReachesIt`.
