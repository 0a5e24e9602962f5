# Tickets passed the limit on groups

- **Found by:** an independent test of rules.
- **Showed as:** ten tickets, finished after all had been taken, gave a tenant 200 groups with `rule_groups: 20`.
- **Cause:** only the first of the two calls checked the limit.
- **Fix:** both make the same check.
- **Cost:** the second call reads the tenant's heads once more.
- **Test:** `TestTicketsDoNotPassTheLimitOnGroups`.
