# A deadlock among a query's own locks did not fail `/-/healthy` (R24)

**Found by** a review of the records. No such deadlock is known.

**Cause.** The watchdog takes a list of mutexes. Those that live as long as one request cannot be on it.

**Fix.** Once a minute the node takes a profile of its goroutines, which does not stop them. If two in a row have one waiting for a mutex at the same place, it
takes a full dump, which says how long each has waited. A minute on one mutex is a deadlock. That covers every mutex of the process.
The runtime notes a wait only at a collection, so in a trial with a real deadlock it took five minutes.

**Rejected.** Failing when a query outlives its deadline: a hung disk or a slow client could then have the node restarted.

**Left.** A cycle of semaphores or channels is not seen here. It hangs the simulator.

**Test.** `TestADeadlockThatNoProbeReachesMakesANodeUnhealthy`, which fails with the fix taken out.
