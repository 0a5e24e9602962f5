# A keeper's absence counted as time that it had stayed

- **Found by** the simulator: two of eight fresh seeds of `TestANodeThatKeepsLeavingCancelsOnlyOneRebuild`.
- **How it showed.** A keeper that had stayed for 5 s, and then been given up again, waited 72 s for its shelves and not 10. No copy was at risk.
- **Cause.** Its probation is twice the time from its welcome to when it was last heard. If it returned between its giving up and control's next look, that was the present.
- **Fix.** That time grows only while the keeper is not given up.
- **Test.** `TestAnAbsenceThatEndsAsItIsNoticedAddsNothingToAProbation`.
- **Cost.** None.
