# Old values of limits piled up until none could be read

- **Found by:** an independent test of many tenants.
- **Showed as:** after about seven edits of ten limits for 12,000 tenants, every `tenants limits` failed, also after a restart.
- **Cause:** each value is a series that stays for ever, and a node read them all at each change, within 5 s.
- **Fix:** a node keeps what it has read on its disk, [reads only newer writes](../trustees-of-the-limits.md#old-values), and has no fixed time for that. One series now stands for many tenants.
- **Cost:** a file on each node, and a new meaning for the label `tenant` from cluster version 9. Old values are still not removed.
- **Test:** `TestOldValuesOfLimitsAreReadOnce`.
