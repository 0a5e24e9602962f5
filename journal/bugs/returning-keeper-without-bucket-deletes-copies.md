# A keeper that returned without its bucket had the good copies deleted

**Found by** an independent test, on real processes.

**How it showed.** Three keepers on S3 died in turn and were rebuilt, and their bucket was deleted. Each got its shelves back when it was started again, and its successor deleted its copy. All 5,280 rows were lost.

**Cause.** A keeper confirmed what its index listed, although it had never seen its bucket.

**Fix.** A deletion needs the owners to have [read their copies back](../reading-back.md), and one whose bucket is away confirms nothing.
The keeper still gets its shelves back. Its successor stays on the record with its copy, which serves queries and counts toward `three_copies`.

**Cost.** While S3 is away, members keep the days that have closed.

**Test.** `TestASuccessorKeepsItsCopyWhileTheReturnedKeeperLacksItsBucket`.
