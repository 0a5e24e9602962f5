- **Fix.** The [receipt of a write has the rules](../rival-rules.md#acks-carry-the-rules) that its sender lacks, through a coordinator and a relay too. The node judges the batch again before it replies.
- **Cost.** A refused write may be stored all the same, hidden until its purge. A write that crosses a change of its rule gets one 503.
- **Tests.** `TestANodeThatMissedAReopeningTakesNoRowThatIsHidden`, `TestAWriteBringsThePolicyThatItsCoordinatorHasMissedToo`, `TestAWriteBringsThePolicyThroughARelay` and `TestRowsAreJudgedAgainOnceTheyAreSaved`.
- **The other direction.** A node that still had the deletion gave 403s after an undo or a `reopen` had succeeded, until it next borrowed the rules from a peer. Senders drop those rows.
  A 403 now needs word from control or two members that is under 2 s old, and both commands wait that long. Asking the members for every refusal would need no wait, but a deleted tenant's senders could then load them.
  Waiting only for nodes that control hears was tried first, and skips exactly the node in question. `TestANodeThatMissedAnUndoRefusesNoRowForGood` shows it.
