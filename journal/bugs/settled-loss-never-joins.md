# A shard with a settled loss was never joined

- **Found by:** a review of the fix that keeps a doubt on rule groups past the retention.
- **Showed as:** after one accepted doubt, a shard and all pieces later cut from it stayed apart for good.
- **Cause:** a join required a record with no loss. A loss of groups and limits stays even when it is settled, since later changes must go above it.
- **Fix:** only a loss that still marks answers prevents a join. The joined record keeps the settled ones, with one entry for all doubts.
- **Cost:** groups on the other half of the keys are renewed once at their next load. A control of 0.7.0 that drops the settling marks both halves.
- **Tests:** `TestShardsJoinOnceTheirLossIsSettled` and `TestAJoinKeepsTheSettledLossesOfGroupsAndLimits`.
