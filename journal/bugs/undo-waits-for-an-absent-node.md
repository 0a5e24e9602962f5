# After a power cut, an undo waited for an absent node

**Found by** an independent test of [rule 15](old-control-revives-deletion.md), which caused it. It is what [undo-refused-while-grace-runs](undo-refused-while-grace-runs.md) left open.

**How it showed.** `tenants delete --undo` was refused for as long as one of three nodes stayed away. d3e39d4 carried it out.

**Cause.** Every change of the rules waited until half the shards were confirmed. If control's disks are old, a new version could hide later rules that only the absent node has.

**Fix.** An undo goes ahead (`internal/control/earlyundo.go`), and control notes for each node that it has not heard which version that can have been told. One that returns with a later one shows that
control's disks were old, whatever the undo's own version. A rebuild then takes that node's rules, and undoes the same deletions in them. Other changes still wait.

**Cost.** One entry written for each absent node.

**Tests.** `TestADeletionIsUndoneAfterAPowerCutWhileANodeStaysAway` again ends with no operator. `TestRule15AnUndoUnderAnOldControlDiscardsNoOtherTenantsPolicy` now requires that both undos hold.
