# An alert did not wait for the missed slots of a rule that takes half its interval

**Found** by an independent check of a recorded run.

**How it showed.** A recording took 2 s of its 3 s interval. After an outage of 15 s, an alert that counts its rows fired. The rows were then made up.

**Cause.** Such a rule counted as one whose gaps are never filled, which [was no longer true](slow-rule-never-made-up.md).

**Fix.** It counts as one only if its group also leaves no time for making up.

**Cost.** The alert waits until the gap is filled, for at most five minutes.

**Test.** `TestAnAlertWaitsForTheMissedSlotsOfARuleThatTakesMostOfItsInterval`.
