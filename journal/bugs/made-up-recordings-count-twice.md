# Made-up recordings lack stale markers

**Found** by an independent test of rules.

**How it showed.** After an outage, recordings of `topk(1, load)` had several current series at once.

**Cause.** Markers went by the rule's present series, and not by those of the slots around the gap. A slot could be filled out of order, or by another node.

**Fix.** A takeover finds the series that each gap begins with. A series that begins in a gap is marked at the gap's end in the same write, unless the rows there have it.

**Cost.** Each made-up rule reads its stored rows too. A series may get a second marker after it has ended.

**Test.** `TestMadeUpRecordingsHaveTheirStaleMarkers`.
