# After a restart, an unchanged load got a 429

- **Found by:** an independent test of [renewals](unchanged-load-after-a-rollback.md), before their release.
- **Showed as:** a tenant whose `rule_groups` had been lowered that day could load a group unchanged only until the nodes restarted.
- **Cause:** the limit on changes left out earlier renewals, but not those of the load itself.
- **Fix:** it leaves out both.
- **Cost:** none.
- **Test:** `TestARenewalNeedsNoRoomUnderTheLimitOnChanges`.
