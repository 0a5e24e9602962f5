# A clean stop dropped running queries from the bill

- **Found by** an independent test.
- **How it showed.** Of twelve slow queries that four stops cut short, 6 to 11 were billed, with no note.
- **Cause.** A query is counted as its handler returns. Closing the server does not wait for that, and the last sheet was cut at once.
- **Fix.** A stop waits up to two seconds for the handlers. If one is still running then, the chain of sheets stays open, which marks the day.
- **Test.** `TestACleanStopBillsTheQueriesThatItCutsShort`.
