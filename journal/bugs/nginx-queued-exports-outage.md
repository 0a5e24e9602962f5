# One tenant's waiting exports took every node out of the shipped nginx

- **Found by:** an independent test of memory.
- **Showed as:** six seconds of 502s for another tenant's writes, 150 s after 120 slow exports had begun, with all nodes healthy.
- **Cause:** an export that waits for memory, or finds no rows for long, sends nothing. nginx counted each timeout against its node, and then tried the next.
- **Fix:** exports go straight to a node that has just answered, as imports do, so their timeouts count against none.
- **Cost:** one more call and a new connection for each. One whose node dies before its first MiB gets a 502, and is not sent to another.
- **Test:** `TestBehindNginxSilentExportsTakeNoNodeAway`.
