# Healing in 0.8.0: what stands in the way

[The table for 408 nodes](where-the-time-goes.md) is of 0.7.1, and must be made again for this release. [Performance](../docs/performance.md#dense-nodes) has the dense heal at full size.

| Gap | The measurement | What to try |
|---|---|---|
| A dense heal takes 2.7 to 3.5 s, and a plain copy of its 2.5 GB 1.2 s | [The receiver's cores are 80% busy](shipping-the-log.md#at-full-size), about half of that with live rows whose series are all new to it | Fewer bytes, or cheaper first rows. Direct writes and halving the largest cell did not help. |
| The node was warm after 33 to 38 s, and after 50 to 65 s in a second heal. 0.7.1 took 24 to 39 s for a first | [The replay has since got all cores, and a second heal no longer flushes in the middle of it](warming-up.md#the-replay-of-shipped-logs). That was measured only at a fifth of the size, on busy cores. The roofline is about 16 s in all | Measure it at full size. |
| The write p99 in a heal is 1.5 to 2.8 times the calm's, and once was 63 times | All nodes of the benchmark share a disk, and in that run another benchmark did too | Measure with a disk for each node. Four missed hours and the messy case are not measured at full size. |
| A zone's return no longer spreads over 7 s | [Only in the simulator](shipping-the-log.md#a-zones-return) | Measure its time, and the p99 of its first seconds, on 400 nodes. |
| Survivors of a zone's cut use 2.0 times their calm CPU, and 1.7 to 2.2 times in its return | [Stand-ins only log](parked-writes.md), but still intern every series and spell it out again. These were small nodes on busy cores | Measure it at full size. Log the sender's bytes, and make the surveys of a move cheaper. |
| A large new tenant swamps the three nodes of its first shard | [A harder start](where-the-time-goes.md#a-harder-start) | [Fixed on 24 nodes](starting-at-full-load.md). Repeat it on 400. |

Two failures of the simulator showed on a schedule that no commit has, and neither is fixed. A new node whose registration was delivered twice counted as having lost its data, which raised a needless doubt.
In one of 24 seeds of a story of rule 16, nodes stayed split between two controls. Any change that redraws the schedules may meet them again.

One gap in the tests remains. `stemma bench history` flushes so often by default that it seldom ships a log, so one of the gate's runs should have `--flush-interval=10m`.
