# A change to a slow group waits for all its old rules

**Found** by an independent test of rules.

**How it showed.** A replaced group went on for 72 s. A deleted one still sent and saved its last evaluation.

**Cause.** Nothing stopped an evaluation.

**Fix.** A change or a deletion cancels it. Unchanged rules still owe the slot.

**Cost.** None.

**Test.** `TestAChangeOrADeletionEndsASlowEvaluation`.
