# A node once ran out of memory in `bench recover old-queries --size 0.2` (not reproduced)

- **Found by:** a benchmark, in [reading keepers](../reading-keepers.md). The run was dropped, and no log was kept.
- **Likely cause:** that build ran a step of a merge on every core, in each of 12 nodes on one machine, and each node had the default budget of 4 GiB. `efa3fb3` bounded the steps
  half an hour later. The nodes had no cgroup, so it may have been the machine that ran out.
- **Run again,** once, on four cores, after [long-series-memory](long-series-memory.md) and [flood-oom](flood-oom.md): it ended, and the 12 nodes peaked at 189 to 385 MiB.
- **Reviewed since:** what a merge holds. One thing was not counted, [labels that expand](long-labels-merge-memory.md). Nothing shows that it was the cause here.
- **What bounds a merge now:** a node runs one batch of jobs at a time. A step reads 2 MiB, and no more steps run than the budget has room for, however many cores there are. Steps with a long series take turns.
- **Test:** `TestMergesOnManyCoresStayWithinASmallBudget`. With a budget of 256 MiB it peaks at 187. Without the bound on steps it peaks at 293, and fails. That is one run each, on four cores.
