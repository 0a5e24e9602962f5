# `TestFalseRefusal` failed on some seeds

**Found by** the simulator: `-run TestFalseRefusal -seed 142` on c9efcac.

**How it showed.** One query of 515 was not served, with "the node is not running".

**Cause.** The harness, not the system. A simulated reader picked a new machine 1 ms after its process began, before it had opened its store or a port, and counted that as a refusal.
A count also never reached a node that had yet to register, though a real one takes it, and so do the simulator's other queries.

**Fix.** Readers pick a node that has not registered only once it listens, and counts are sent to it like any query. The story and its assertions are unchanged.

**Test.** `TestFalseRefusal`, on 600 seeds.

**A second cause,** at 6e0d6e2a, failed 2 of 60 seeds with no request refused. The operator gave the drain to the machine that had just been added, and tried again a second later.
By then that node had registered. The seats of its zone waited 5 s for its peers to report that they reach it, as they should, and the story's five seconds were over.
The drain now goes through a node that is up. `TestFalseRefusalWhileADrainAwaitsANewNode` has the later drain. Both pass 60 seeds.
