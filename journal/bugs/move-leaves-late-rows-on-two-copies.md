# In a backfill, a move for balance left rows on two copies for 20 s or more

**Found by** an independent test of a record of clients.

**How it showed.** With no fault, `three_copies` was false for 20 s in a row after nodes had joined.

**Cause.** During a move's first epoch a write goes to two members. The third copy of a late row is left to the keepers, who waited as in
[one-copy-waits](one-copy-waits.md).

**Fix.** That one's. The new member's first question has the keepers look at once. The rows are on two copies for the moment that this takes, and status waits
up to 2 s for it, as for the move itself.

**Test.** `TestLateRowsOfAMoveGetTheirThirdCopyAtOnce`.
