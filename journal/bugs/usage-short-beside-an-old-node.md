# Usage was counted short beside a node of 0.6.0

- **Found by:** a record of clients' requests during an upgrade under faults, twice.
- **Showed as:** a node of 0.6.0 listed 142 of a tenant's 144 series beside a node with damaged parts, and 41 of 42 beside one with a slow disk. Neither list had a warning.
- **Cause:** [the check that a count is whole](usage-counts-short.md) is a field of the request, and its absence meant no check. Release 0.6.0 never sets it, so even an upgraded member gave it a short count.
  Nor does 0.6.0 heed it, so an upgraded node took an old member's count for whole. Its list then warned only of uncounted requests.
- **Fix:** until the upgrade is finished, a member checks unless the asker says that a short count will do. An asker seeks a whole count only from members that can check, and otherwise warns.
- **Cost:** one more small call to each node for a count, before the finish only. If no member is whole then, an asker of 0.6.0 or 0.7.0 warns and gets no figure for those shards.
- **Limit:** a node of 0.6.0 that asks another of 0.6.0 runs none of this code.
- **Tests:** `TestAMemberThatLacksRowsGivesAnOldNodeNoCount` and `TestTheCountOfAnOldNodeIsNotTakenForWhole`.
