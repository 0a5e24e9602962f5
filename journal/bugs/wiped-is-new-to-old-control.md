# A wiped node that an old control did not know was ready at once

**Found by** an independent test of the changes to readiness.

**How it showed.** Control's disk was from before the node had joined. The node registered first, got its seats back in the rebuild, and was ready with 1.2 MB
on two copies.

**Cause.** Control called the id new on the strength of records that no node had confirmed.

**Fix.** It does so only once most nodes with seats have beaten in its term. Any other empty start counts the copies.

**Cost.** A node that is added just as control starts takes a census before it is ready, and raises `StemmaNodeLostRows`.

**Test.** `TestAWipedNodeIsNotNewToAnOldControl`.
