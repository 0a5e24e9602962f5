# After a doubt, an expiry deleted the last copy of rule groups

- **Found by:** a review of the code, and an independent test of backups.
- **Showed as:** a damaged file of groups was neither rescued nor kept.
- **Cause:** the doubt's gap did not reach the day of that file.
- **Fix:** the one in [restore-hides-lost-groups](restore-hides-lost-groups.md).
- **Cost:** such files stay until the loss is settled.
- **Test:** `TestTheLastCopyOfGroupsOutlivesAnExpiryInADoubt`.
