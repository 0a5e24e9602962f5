# A node that had been rebuilt kept the next failed one from being rebuilt

- **Found by:** an independent test on real processes.
- **Showed as:** among nine nodes, a second failed disk was neither evicted nor copied while the first node ran. Reading showed the same for a second dead node, which set the brake, and for a third failed disk, which made a mass failure.
- **Cause:** the allowance of evictions, the brake and the test for a mass failure all counted nodes whose trouble had been dealt with.
- **Fix:** the brake leaves out a node whose wait has ended, and the others leave out one that has been replaced. A node that is unreachable, or whose disk refuses writes, frees the allowance once it has no seat. A clean stop no longer makes another node's silence part of an outage, and one stopped machine does not help to set the brake.
- **Cost:** over a tenth of the machines can be evicted, one batch after another. Slow and hung nodes count until they are rebuilt, since an overload makes those.
- **Test:** `TestDisksThatFailInTurnAreAllRebuilt`, `TestNodesThatDieInTurnAreAllRebuilt` and `TestANodeThatHasBeenDealtWithUsesUpNoAllowance`.
