# Long selectors were compiled outside the fair shares

- **Found by:** an independent test of memory.
- **Showed as:** 4 s for another tenant's write and query, beside 100 clients that called `series` with 4,000 hosts each, although most of those got a 429.
- **Cause:** `match[]` and `extra_filters[]` were parsed before the call was admitted, and in no turn. Replicas did the same.
- **Fix:** a call is admitted and [charged](long-regexps-memory.md) first, and a long text is parsed in its tenant's turn, on replicas too.
- **Cost:** a tenant at its limit gets a 429 for a bad selector, where it got a 400.
- **Test:** `TestLongSelectorsAreParsedInATurn`.
