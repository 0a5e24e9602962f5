# A new machine under a forgotten id was locked out if it was the first to reach an empty control

**Found by** an independent test of the clients' record.

**How it showed.** The node exited at the rebuild, and every later start was refused until its disk was emptied again.

**Cause.** The empty control admitted the start, which gave its disk an id. The rebuild then learned that the node was forgotten, and a disk with an id did not count as empty.

**Fix.** Under a forgotten id, a disk counts as empty if it has never had a record or a write, is not damaged, and is not the disk that was forgotten.

**Cost.** The first start still exits at the rebuild, saying that a later start has registered. Messages have one more field.

**Passed over.** Reviving the id in the rebuild, which would need a second copy of what a registration does to seats, shelves and orders.

**Tests.** `TestAForgottenIDIsUsedAgainByTheFirstNodeToReachAnEmptyControl` and `TestABlankCopyOfAForgottenDiskIsNotTakenForANewOne`.
