# A run of deletions left gaps in unrelated recordings

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** During 80 calls of `delete_series` for one metric, a rule that read another recorded nothing.
- **Cause:** A reading was thrown away after any change of the tenant's policy, and the slot was not tried again.
- **Fix:** It is thrown away only if the tenant was deleted, its retention changed, a deletion was undone, or a new one can select one of the query's metrics. In the last two cases the slot is tried again. A deletion that names no metric still counts for every rule.
- **Test:** `TestDeletionsOfSeriesDelayOnlyTheRulesThatReadThem`.
