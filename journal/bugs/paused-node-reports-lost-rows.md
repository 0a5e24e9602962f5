# A node that only missed the rebuild of a restored control reports lost rows at its next start

Found by an independent test of the fix of [suspect-restarts-ready](suspect-restarts-ready.md), which brought it.

**How it shows.** A node is away and gets stand-ins, while control is put back from a backup and rebuilt. It returns, and is whole. At its next start, however much later, it reports an old disk and fires `StemmaNodeLostRows`.
With another node down, it was ready after 16 s in place of 0.2 s. No answer is wrong.

**Cause.** That rebuild suspects every absent node, and notes that its next start has lapsed. Only clearing a mark takes the note back, and a node whose seats went to stand-ins has none.

**What was considered.** Taking the note back when the node finishes a move. A cleared mark shows that the node has stored its refill, and a move does not, so a disk that really is old could be ready without its closed days.

**Fix.** [Control no longer acquits a disk](../control-never-acquits.md), so there are no suspects, and no proof to take back.

**Test.** `TestANodeThatOnlyMissedARebuildReportsNoLostRows`.
