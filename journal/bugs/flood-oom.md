# A flood of new series had a small node killed

- **Found by:** an independent test under strain.
- **Showed as:** the kernel killed a node in a cgroup of 256 MiB, at up to 288 MiB resident.
- **Causes,** from heap profiles and the collector's trace:
  - The default budget was the cgroup's whole limit.
  - Weighing shards kept 24 bytes for each series of a part: 38 MB in one profile.
  - Writes that a replica had refused for lack of memory came back by repair, which never asked the guard. A read of the log did not count labels either. Both ends took up to 39 MB.
  - The collector's limit left 8% of the budget, and work that had been let in took the heap up to a seventh past it.
- **Fix:** a budget leaves a tenth of a cgroup's limit, and at least 32 MiB. Weighing keeps runs of series. Repair by id waits at both ends while writes are refused, and counts labels.
  The collector's limit is 80% and leaves at least 56 MiB. New series are rationed from 65%, and all writes refused from 77%, where it was 70% and 85%.
- **Cost:** a node holds a fourteenth less before it rations new series, and a seventh less with 256 MiB. It collects more often once half of its budget is live. In the flood below,
  nodes of 256 MiB took 78,000 rows a second in place of about 112,000.
- **Tried:** checking what the runtime holds on every write, and not only while memory is tight. Alone it changed nothing, and it would refuse writes whenever a collection ran late.
- **Tests:** `TestKnownAFloodOfNewSeriesStaysUnderTheContainersLimit`, `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget`, `TestTheLogIsNotReadForAPeerWhileMemoryIsFull`,
  `TestAReadOfTheLogIsBoundedInLabelsToo`, `TestTheBudgetFollowsTheContainer`. The tests of memory now assert the budget itself, where they allowed a quarter more, or 96 MiB.

Three nodes with `--cores 10` and the load shared four cores, under `stemma bench load --series 30000 --lifetime 1 --interval 100ms --rate 0` for 60 to 90 s. One run each:

| Budget of 256 MiB | Peaks, MiB resident |
|---|---|
| Before | 276, 285, 271 |
| With the weighing and repair mended | 267, 255, 263 |
| And the lower percentages | 232, 247, 239 |
| And at least 56 MiB left | 221, 232, 230 |

With default settings in cgroups, the flood then ran three times in a row for two minutes at each size, and no node was killed. They peaked at 196 MiB of 256, and 442 of 512.
