# A failed `delete --now` overruled a later undo

- **Found by:** an independent test of [the join of rival rules](old-control-rules-win.md), which had caused it. No release has it.
- **Showed as:** a `delete --now` failed in a partition, and one node heard of it. Control was put back, an `--undo` succeeded, and more rows were saved. After the heal all of them were erased.
- **Cause:** the join kept the highest floor of any branch, even one that no purge had followed.
- **Fix:** against a rule that the present tenure changed once its rules were confirmed, only what the other branch has purged is kept. A purge needs its floor on so many nodes that this tenure would have heard of it.
- **Cost:** none.
- **Test:** two cases of `TestARebuildKeepsTheChangesOfRulesOnBothBranches`.
