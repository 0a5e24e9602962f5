# A wait for the write budget counted as a hung disk

- **Found by:** a review of the code. It was not seen on real processes.
- **Would show as:** a node on a slow disk that is evicted in a long repair. A move gets one turn for every 128 of a repair's, so its last piece can wait over 30 s.
- **Cause:** the [timing of changes to the bucket](hung-flush-keeps-its-seats.md) covered all of an upload's commit, which waits for the budget before it syncs. It also missed the creation of a pack.
- **Fix:** every upload is made in one place, and its clock stops while it waits for a turn.
- **Cost:** none.
- **Tests:** `TestAWaitForTheWriteBudgetIsNoHang`, `TestTheCreationOfAPackIsTimed`.
