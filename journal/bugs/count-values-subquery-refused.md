# `count_values` in a subquery was refused for memory that it does not take

- **Found by:** an independent test of the change that brought the estimate.
- **Showed as:** a 422 for 30 series with three values, over `[1d:1m]`. It was never released.
- **Cause:** each point was taken to make a series of its own, with room for all steps.
- **Fix:** the series are bounded by the different values in the rows read, through the functions and operators that make no new ones.
- **Cost:** where the values are computed, as by `rate` or `sum`, each point is still taken to differ, so a long subquery is [computed first](count-values-overestimated.md).
- **Test:** `TestFewValuesInASubqueryTakeLittleMemory`.
