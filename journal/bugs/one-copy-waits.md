# In a backfill, rows on one copy were not fetched for 20 to 30 s

**Found by** an independent test of a cluster under strain.

**How it showed.** Two members started on empty disks. The keepers fetched nothing, and when the third disk went 20 s later there were 28 holes.

**Cause.** A keeper could not tell a write that was still on its way to a member from one that had lost a copy. So in a backfill it believed a shortage only
once that had lasted a sync interval, and it asked only once an interval.

**Fix.** Members now say which writes they may yet deliver. A write that was on its way to nobody in one round of questions, and is short in the next, is
urgent. A suspected shortage brings the next round forward. So does a question from a holder that has restarted, has lost rows or is new, and a member asks as
soon as it has inherited.

**Cost.** In a backfill a keeper may ask twice in an interval. Rows that a slow member has dropped are fetched from the log sooner, and so more often.

**Test.** `TestABackfillThatLosesCopiesIsFetchedAtOnce`.
