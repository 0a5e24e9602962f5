# After a power cut, queries wait for two nodes that were replaced long before (open)

- **Found by** an independent test of [suspended proof](../suspending-proof.md), which names this as a cost. But a power cut with intact disks must heal with no operator, and in release 0.8.0 it does.
- **How it shows.** Every query gets a 503 until an operator forgets one of the two nodes. Before the power cut, status was converged, with three copies.
- **To repeat it.**
  1. Run six nodes in three zones, with `--stand-in-after 2s --replace-after 5s`.
  2. Kill one node and wait for three copies. Do the same in another zone. Draining and stopping the two has the same result.
  3. Kill the other processes, remove their seals, and start them.

  With only one node away, queries are whole after a second. In a cluster of nine, one replaced node and the loss of another zone are enough too.
- **Cause.** `quorum.Witnesses` and `state.suspends` leave out only forgotten nodes. So every start has unheard witnesses in two zones, and no two members prove each other.
- **A possible fix,** not tried. Have control mark a node that is written off or drained as no witness. Nodes then lodge nothing with it, and a start whose disk has that mark need not hear it.
- **Test.** `TestKnownAPowerCutHealsBesideTwoNodesThatWereReplaced`.
