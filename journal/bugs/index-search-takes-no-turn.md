# A slow matcher in the label index stopped other tenants

- **Found by:** an independent test of overload.
- **Showed as:** beside 24 queries of one tenant with a slow regular expression over 16 days, 8% of the others' writes were saved.
- **Cause:** the search of a label file looked at its context, but took no turn. So it was neither charged nor held back, and ran a task for each day.
- **Fix:** each task takes the tenant's turn at its first match, offers it after every value, and leaves it to read the disk.
- **Cost:** a search that tries every value reads the clock after each. One for named values takes no turn.
- **Test:** `TestASearchOfTheLabelIndexWaitsForItsTenantsTurn`.
