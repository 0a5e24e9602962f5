# A partial answer named the wrong times for its gap

**Found by** the simulator, in seed 7000867 at 58de46b.

**How it showed.** Two members went down in the midst of a partial query. A late row was missing at 11:17, and the gap said "from 12:00 to 11:17". The answer was marked partial, and without
`partial_response` it would have been refused.

**Cause.** The gap's times came from the one member that still answered, which had missed that write. A node keeps one span of writes for each quarter of an hour, which takes in those that it missed.

**Fix.** Times count only if the nodes that sent them know all the writes in question. Otherwise the gap has the whole day, within the query's range. The times of what a backup lacks had the same fault.

**Cost.** Such a gap is wider.

**Test.** `TestAGapsTimesComeOnlyFromNodesThatKnowItsWrites`. The seed passes with the fix.
