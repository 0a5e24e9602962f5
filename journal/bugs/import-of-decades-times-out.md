# An import of one row a day for decades got a 503

**Found by** an independent test with a retention of 250 years.

**Cause.** Each day is a write of its own, and all the days of a batch shared one timeout of 8 s.

**Fix.** A batch is saved 256 days at a time (`api/days.go`). Each span has its own turn and timeout, and is checked again against the tenant's token and deletion. Under the default retention no batch is cut.

**Cost.** None within 256 days. In one run, 43,800 days were imported whole in 126 s.

**Test.** `TestAnImportOfDecadesHasTimeForEachSpanOfDays`.
