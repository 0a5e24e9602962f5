# Limits that a node could not read lost rows, doubled sums and fired alerts

An independent tester found these on nine real nodes, before the release that lets a command set every limit. 0.7.1 has none of them.
Each needs a node that cannot read the limits, as when two of the three that store them are down. Only `active_series` and the rate had been prepared for that.

| What was set | What happened | The fix |
|---|---|---|
| A file's `drop_series`, which a command had ended | A restarted node dropped rows by the file, with a 204, for 12 of 12 tenants. Only a command's list was confirmed. | Every list is confirmed. |
| A file's `labels_per_series`, which a command had raised | It rejected the rows of 8 of 8 tenants with a 400. | Limits on labels are not enforced while the last look for changes has failed, as with `active_series`. |
| `replica_label`, by command | It counted both agents of a pair in `sum`, with no warning. So did 6 of 3,061 answers after four restarts with no fault. | The two settings for pairs are in the file only, as in 0.7.1. |
| Any list, by command | Every tenant whose rows the list touched got 503s, and the ruler saw no outage. In a minute, 7 of 8 tenants recorded 23 short rows each, and fired a false alert. | A rule that reads series first confirms its tenant's relabelling, and a failure counts as an outage. |

For pairs, a node could instead refuse PromQL until it has read the limits. After a restart of the site with a doubt on that one shard, every tenant's queries would then be refused.
A copy of the settings on each node's disk would not help a new node. An accepted loss, or a restore with `--tenant`, would also have changed answers by leaving the setting out.

The last fix has a cost: while the limits cannot be read, the rules of every tenant with a list wait, even if the list touches none of its rows. The ruler's node cannot know what other nodes refuse.

The tests are `TestAFilesListDropsNoRowThatACommandMayHaveSpared`, `TestALimitOnLabelsThatIsNotConfirmedCostsNoRow`, `TestABadValueNamesItsFault` and `TestRulesWaitWhileTheirTenantsRelabellingRefusesItsSenders`.

Since 0.9.0, [trustees stand in](../trustees-of-the-limits.md) for the rows while they cannot be read, so these fallbacks are needed only when most of those are away too.
