# Healing in 0.8.0: what stands in the way

[The table for 408 nodes](where-the-time-goes.md) is of 0.7.1, and must be made again for this release. [Performance](../docs/performance.md#dense-nodes) has the dense heal at full size.

| Gap | The measurement | What to try |
|---|---|---|
| A dense heal takes 2.1 to 2.8 s, and a plain copy of the missed rows as parts 0.3 to 0.4 s | It fetches 1.8 to 2.5 GB, which is 2.5 to 3.2 times the missing bytes, at about 0.85 GB/s | Fewer bytes: a tighter encoding of rows in the log, or compressing them on the way. |
| The node was warm after 33 to 38 s, and after 50 to 65 s in a second heal. 0.7.1 took 24 to 39 s for a first | [The replay has since got all cores, and a second heal no longer flushes in the middle of it](warming-up.md#the-replay-of-shipped-logs). That was measured only at a fifth of the size, on busy cores. The roofline is about 16 s in all | Measure it at full size. |
| One heal of six had a write p99 of 140 ms | Its calm was also twice the usual | Trace it. The receiver's fsyncs share the disk with all three logs there. |
| A zone's return still spreads over 7 s | 31% of a returning node's time, on 0.7.1 | Remove `followSpread` at cluster version 8, now that sources only copy. |
| Survivors of a zone's cut use 2.0 times their calm CPU, and 1.7 to 2.2 times in its return | [Stand-ins only log](parked-writes.md), but still intern every series and spell it out again. These were small nodes on busy cores | Measure it at full size. Log the sender's bytes, and make the surveys of a move cheaper. |
| A large new tenant swamps the three nodes of its first shard | [A harder start](where-the-time-goes.md#a-harder-start) | [Fixed on 24 nodes](starting-at-full-load.md). Repeat it on 400. |

Two failures of the simulator showed on a schedule that no commit has, and neither is fixed. A new node whose registration was delivered twice counted as having lost its data, which raised a needless doubt.
In one of 24 seeds of a story of rule 16, nodes stayed split between two controls. Any change that redraws the schedules may meet them again.

Two gaps in the tests remain. `stemma bench history` flushes so often by default that it seldom ships a log, so one of the gate's runs should have `--flush-interval=10m`.
The stories that put faults into a repair's flush run only at cluster version 7, although a slow receiver still asks for one at version 8.
