# A flood of new series ran out of time under the race detector

**Found by** CI. `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget` took 187 to 236 s of its 240 on four cores, and failed twice on a slow host. Without the detector it takes 15 s.

**Causes.** All four cores were busy throughout, so the time was CPU and not waiting.

- The detector checks each load apart. Finding what two series' labels share loaded them byte by byte, and spelling labels out took six checked accesses and two checks of pointers for each label.
  That was about a third of the nodes' time. Replicas fell behind, and the writes that they then fetched were encoded again.
- The index of a head took its whole backlog in one pass, which lasted up to 50 s here. It kept alive each head that was flushed meanwhile, whose room the store filled again.
  Live memory then stayed near the collector's limit, and the node kept starting and ceasing to refuse all writes. This needs no detector, only a shortage of CPU.

**Fix.** Labels are compared as strings in steps from 64 bytes down, and copied a whole stride at a time. The encoded bytes are the same, and no code is hidden from the detector.
On a node of under about 2 GiB, a pass indexes at most 32,768 series of a head.

**Cost.** Without the detector, defining a series to a peer or in the log takes about 0.35 µs where it took 0.14, and spelling one out 33 ns where it took 30.

**Tests.** The flood's test is unchanged, and took 100, 114 and 108 s in the gate. `TestASmallNodeIndexesABacklogOfSeriesInSeveralPasses` fails without the bound on a pass. `TestTextsShareAllThatIsAroundTheirDifference` checks the new comparison.

**Failed attempts.** Comparing by words after blocks of 64 bytes left 167 s. A lower bound on heads changed nothing.

**A regression.** An independent test of storage found that an idle small node stopped after one pass, so a query took 300 ms for 2. It now goes on: `TestAnIdleSmallNodeIndexesAllOfItsBacklog`.

**What remains.** While live memory is above about two thirds of the budget, the collector runs almost without a pause. That is about a tenth of the CPU in this test.

## In the gate

After these fixes the test took 100 to 114 s on four cores of its own, and still reached its 240 s in one whole run of the gate, where every job took about 1.4 times its usual CPU.
There it shared its cores with the simulator's jobs of idle priority, to which a node's background work yields. How much each of the two cost was not measured.
The gate now runs it first, beside only the scenarios on S3, one of which had also run out of time once. Their limits, workloads and cores are the same, but the machine is quieter.
The run without the race detector, which checks the budget, is still made among all the other jobs.

In that run the simulator's quick tests also passed Go's default limit of ten minutes for a package. The README's command now sets an hour, as that for all the tests does.
