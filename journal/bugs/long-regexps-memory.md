# Queries with long regular expressions took a node far past its budget

- **Found by:** an independent test of memory.
- **Showed as:** 718 MiB on a node with 256, from 80 queries that each listed 4,000 hosts, as Grafana does for a variable set to All.
- **Cause:** each took 7 MiB compiled, for its whole life, and nothing charged for that. Replicas compiled them again as the read arrived, before it had a place.
- **Fix:** each attempt at a call is charged for its text before it parses any, so long ones queue as other heavy queries do. The texts that wait are bounded too.
  A replica compiles a long one only once it has memory for it. The same test now peaks at 157 MiB.
- **Cost:** past some 75 such queries at once on a node of 256 MiB, a tenant gets a 429. `format_query` counts as a query.
- **Test:** `TestLongRegularExpressionsAreCharged`, `TestLongTextsAreBoundedWhileTheyWait`, `TestALongPatternWaitsForItsMemory`.
- **A fault of the fix:** a chunked body at first counted as the longest allowed, so an independent test got 429s for short queries. Text is now counted as it arrives.
- **Also covers** `chunked-queries-429`.
