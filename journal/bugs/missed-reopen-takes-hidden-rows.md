- **Fix.** The [receipt of a write has the rules](../rival-rules.md#acks-carry-the-rules) that its sender lacks, through a coordinator and a relay too. The node judges the batch again before it replies.
- **Cost.** A refused write may be stored all the same, hidden until its purge. A write that crosses a change of its rule gets one 503.
- **Tests.** `TestANodeThatMissedAReopeningTakesNoRowThatIsHidden`, `TestAWriteBringsTheRuleThatItsCoordinatorHasMissedToo`, `TestAWriteBringsTheRuleThroughARelay` and `TestRowsAreJudgedAgainOnceTheyAreSaved`.
