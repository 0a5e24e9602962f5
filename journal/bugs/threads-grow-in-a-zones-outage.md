# A thousand nodes ran out of threads in a zone's outage

**Found by** `stemma bench fleet zone-cut` on 1,000 nodes, after [the earlier fixes](zone-cut-collapse.md).

**How it showed.** Within 20 s of the cut, nodes had 23 threads each where the calm had 10. Once the machine had no more, half of them died of `pthread_create`. Memory doubled in the return.

**Causes.** Background work [gives way](../giving-way.md) with `sched_yield`. On a full machine that call takes long, so Go handed the processor to another thread, whose task yielded too.
A node has two such tasks for each of its hundred partners, and Go never ends a thread. In the dumps of 44 dead nodes, all 38 of the project's tasks that were in a system call were in that one.

Also, each node that returned opened two connections to every other, unless it had seen congestion by then. That is up to 666,000 for the zone. The largest dumps, of over 2,000 goroutines, were of that zone.

**Fix.** Only one task for each processor yields at once. A node that returns to a fleet of more than 513 connects only as calls need it.

**Cost.** Not measured by itself. In such a fleet, a returned node's first call to each peer waits for a handshake.

**Tests.** `TestGivingWayOnABusyMachineStartsFewThreads` and `TestANodeThatReturnsToAVeryLargeFleetConnectsOnlyAsNeeded`.

## Runs

These are all the runs. Each had its data on tmpfs, `--days 0`, `GOGC=100` and 256 MiB for each node. Memory is that of all processes and their data. All but the first had `GOMAXPROCS=2`, and a cap of 29 threads for each node.

| Build | Nodes, cores, cut | Rows and queries a second | Busy in the calm | Most threads | Most GiB | After the return |
|---|---|---|---|---|---|---|
| 6b15ecc6 | 1,000, 32, 2 min | Not kept | 42% | The machine refused forks. | 49 | **Failed.** Nodes died. It was stopped after 5 minutes. |
| 6b15ecc6 | The same | 20 and 1, of 2 tenants | 10% | 10,891 | 62 | Converged in 37 s. No request failed. |
| 6b15ecc6 | The same | 12,000 and 30, of 600 tenants | 21% | The cap of 29,500 | 91 | **Failed.** 501 nodes died. It was stopped after 5.5 minutes. |
| With the bound on yields | 250, 8, 50 s | 3,000 and 8, of 150 tenants | 17% | 3,421 | 12 | Converged in 20 s. No request failed. |
| With both fixes | 1,000, 32, 2 min | 12,000 and 30, of 600 tenants | 21% | 11,698 | 68 | Converged in 46 s. None of 16,494 requests failed. |

Those that converged read back every saved row once, 5,011,843 in the last. Its memory still rose from 41 to 68 GiB while the seats moved back, and then fell to 41.
Three copies took 33 s, where the benchmark asks for 15. The fixed build has not been tried at the first run's 42%.
