# Two evaluators record different series for one instant

**Found** by an independent test of rules.

**How it showed.** With one link cut and late rows, 40 evaluations of `topk(1, load)` left up to 43 rows.

**Cause.** Two evaluators were taken to write the same rows. A row that arrives between their queries changes the answer.

**Fix.** [A lease and a pledge](../evaluating-rules.md#one-answer-for-each-slot).

**Cost.** Each write of recordings first waits for a small call to a partner. A slot stays missing if its write was never confirmed and its answer has changed. Neither guard works beside a node of 0.7.0.

**Test.** `TestWithOneLinkCutEachSlotHasOneAnswer`, `TestAWriteThatIsStoredLongAfterATakeoverIsTheSlotsOnlyAnswer` and `TestAnAlertThatBeginsInASlowEvaluationKeepsItsStartThroughAHandOver`.
