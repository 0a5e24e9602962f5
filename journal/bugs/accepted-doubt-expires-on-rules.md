# The warning of lost changes ended with the retention

- **Found by:** an independent test of rules.
- **Showed as:** a deleted group was listed as whole once the doubt's days had been purged.
- **Cause:** control dropped the doubt, or the loss that it had become, and nothing else marked the groups.
- **Fix:** a shard keeps one loss on 1 January 9000 for all its expired doubts, open or accepted.
- **Cost:** that shard is not joined with another [until the loss is settled](settled-loss-never-joins.md), and its queries and checks skip two short cuts, as for any loss.
- **Test:** `TestADoubtCoversGroupsAndLimitsPastTheRetention` and `TestExpiredDoubtsLeaveOneLossOnTheLastingDay`.
