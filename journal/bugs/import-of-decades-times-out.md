# An import of one row a day for decades gets a 503: open

**Found by** an independent test with a retention of 250 years.

**Cause.** Each day is a write of its own, and all the days of a batch share one timeout of 8 s.

**Tried.** Saving 256 days at a time, each span with its own timeout, imported 43,800 days whole in 126 s, in one run. That change is not in yet.

**Test.** `TestAnImportOfDecadesHasTimeForEachSpanOfDays` is expected to fail.
