# Lowering a rate locked a tenant out

- **Found by:** an independent test with real clients and data.
- **Showed as:** 429s with a `Retry-After` of 940 s, for a tenant that was never over either limit.
- **Cause:** what was spent of the old burst became a debt against the new one.
- **Fix:** the bucket keeps its limits. Lower ones leave it as full, and a debt as long, as it was.
- **Cost:** None.
- **Test:** `TestALowerRateMakesNoDebtOfRowsWithinTheOldOne`.
