# A drain kept rows on two copies after another node was forgotten

**Found by** the simulator, once [drains outlived a rebuild](rebuild-forgets-commands.md). d3e39d4 has it too, with no rebuild.

**How it showed.** Of four nodes one was drained, and another was then lost and forgotten. Its shards stayed on two copies until an operator undid the drain.

**Cause.** A drain is refused if it would leave fewer than three nodes, but a later `forget` could bring that about.

**Fix.** As many draining nodes as three copies need are placed like any other, and status says why their drain stands still. It goes on when a node is added.
Those that run are chosen first: an independent test of the first fix found that it could choose one that was off.

**Cost.** None.

**Tests.** `TestADrainedNodeTakesRowsBackWhileTooFewOthersAreLeft`, `TestOfTwoDrainedNodesTheOneThatRunsTakesRowsBack`, and `TestControlIsRebuiltDuringAMoveWithAMemberGone`, which showed it.
