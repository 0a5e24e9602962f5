# `TestFalseRefusal` failed on some seeds

**Found by** the simulator: `-run TestFalseRefusal -seed 142` on c9efcac.

**How it showed.** One query of 515 was not served, with "the node is not running".

**Cause.** The harness, not the system. A simulated reader picked a new machine 1 ms after its process began, before it had opened its store or a port, and counted that as a refusal.
A count also never reached a node that had yet to register, though a real one takes it, and so do the simulator's other queries.

**Fix.** Readers pick a node that has not registered only once it listens, and counts are sent to it like any query. The story and its assertions are unchanged.

**Test.** `TestFalseRefusal`, on 600 seeds.
