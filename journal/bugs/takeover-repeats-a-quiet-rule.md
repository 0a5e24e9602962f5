# A takeover evaluates a finished slot again

**Found** by an independent test of the fixes to rules.

**How it showed.** A rule that read a later rule paged falsely after a clean restart. No release had it.

**Cause.** A rule with no row for the due slot was evaluated again, and saw the later rule's row of that slot.

**Fix.** A rule is done if a later one has rows, or if the last evaluator has said that it finished.

**Cost.** None.

**Test.** `TestATakeoverDoesNotRepeatARuleThatReadsALaterOne`.
