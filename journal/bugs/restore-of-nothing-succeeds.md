# A restore of no day exited 0

- **Found by:** an independent test of backups.
- **Showed as:** a restore whose days were all outside the retention said only that the cluster had the rule groups, of which there were none.
- **Cause:** any file of 1 January 9000 counted as groups, and groups as success.
- **Fix:** neither groups nor limits count as a day. The exceptions are a restore that asks for only those, and a backup or a tenant that has groups and no rows.
- **Cost:** none.
- **Test:** `TestGroupsAndLimitsAreNoRestoredDay`.
