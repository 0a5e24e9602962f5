# A partial answer left out the rows of a slow keeper

**Found by** a review of the code.

**How it showed.** With two members of a shard away, an answer lacked the closed days of keepers that took 0.9 s to reply. It was marked partial, but the manual promises the rows that any holder can supply.

**Cause.** An answer with a gap asks the other holders what they have. It waited only 160 ms for one that was suspect, and 30 ms of silence make a node that, during this very question too.

**Fix.** It waits 2 s, which is as long as a question may take. The short wait is only for a node that has answered nothing for 5 s.

**Cost.** When a keeper or former holder freezes, answers with a gap, an accepted loss included, take up to 2 s longer for about 5 s. That recurs on a node that has not called it for 20 s.

**Tests.** `TestAPartialAnswerHasTheRowsOfSlowKeepers` and `TestAPartialAnswerSoonStopsWaitingForAFrozenKeeper`.
