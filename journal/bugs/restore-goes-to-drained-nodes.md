# A restore gave rows only to drained nodes

- **Found by** an independent test of backups.
- **How it showed.** Through a node with old routes, a restore exited 0 with a day's blocks on three nodes that were then forgotten.
- **Cause.** The node that was called chose the owners by its own view, and they took whatever came.
- **Fix.** Each comparison and each block carries the record and shelves that the sender went by. A node checks that it owns the keys before and after the step, and otherwise answers with what it knows, which the sender follows. Salvage uses the same calls.
- **Cost.** A few hundred bytes a call.
- **Tests.** `TestARestoreThroughANodeWithOldShelvesReachesThePresentKeepers` and `TestASalvageThroughANodeWithOldShelvesReachesThePresentKeepers`.
