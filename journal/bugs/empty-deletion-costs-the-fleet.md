# Each `clean_tombstones` read the tenant's whole log again

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** With 4 million rows in the logs, the first call took 15 CPU-seconds. Six repeats took 50, of which 30 came after their clients had gone.
- **Cause.** The search matched the selector for every row, remembered nothing, gave way to nobody and took no context.
- **Fix.** It matches each series once, is paced like a merge, and ends with its caller. A segment remembers how far it is clean of each purge. The first call now takes 3 CPU-seconds, and nothing runs on after the repeats.
- **Test.** `TestASearchReadsOnlyTheWritesThatAreNew`.
