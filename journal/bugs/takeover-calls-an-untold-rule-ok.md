# After a quick hand-over, a failing rule showed as healthy

- **Found by** the walk of the templates' functions.
- **How it shows.** A rule that had failed had the health `ok` on its next node, until its next slot.
- **Cause.** That node saw from later rules' rows that the slot was done, but had yet to hear which rules had failed in it.
- **Fix.** A rule that left no row at that slot has the health `unknown` then.
- **Cost.** So has one whose answer was empty.
- **Test.** `TestKnownEveryFunctionOfTemplatesEndsWithinTheBudget` failed in 8 of 14 runs without the fix, and in none of 14 with it.
