# A read that ran across midnight or a purge was silently short

- **Found by** an independent test of time and power cuts.
- **How it showed.** An export had the oldest day for only its first series, and ended as if whole.
- **Cause.** What a page still lacked was cut at the present horizon. A purge left no trace, since members forget purged days and erased parts claim the same writes.
- **Fix.** A read keeps the horizon and rule with which it began, across all the selectors of a request. A member that has purged a day of a poll does not vouch, and a node whose tenant's floor has passed a page's first time does not send it.
- **Cost.** A read that a purge overtakes fails.
- **Test.** `TestAReadKeepsTheHorizonWithWhichItBegan` and the others in `node/query/lines_test.go`.
