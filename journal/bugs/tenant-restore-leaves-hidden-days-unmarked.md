# A restore of one tenant left its hidden days unmarked

- **Found by:** an independent test of backups.
- **Showed as:** after an interrupted `restore --tenant` and a longer retention for that tenant, its older days were empty and whole.
- **Cause:** only the days that the cluster showed were marked, though the hidden ones were to be sent too.
- **Fix:** both are marked.
- **Cost:** none.
- **Test:** `TestDaysThatATenantsRetentionHidesAreMarkedUntilTheyCome`.
