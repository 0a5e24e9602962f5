# A drained node did not use its log, which was the last copy

**Found by** an independent test that followed up leads.

**How it showed.** All three parts had rotted. The drained node still had the rows in its kept log, and released the shard without refilling.

**Cause, fix and cost** are those of [released-unreadable](released-unreadable.md).

**Test.** `TestALeaverRefillsFromItsLog`.
