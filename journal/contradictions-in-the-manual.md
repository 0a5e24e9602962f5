# Contradictions in the manual of 0.7.0

A review found 19 places where the manual contradicted itself, and 21 caveats that had followed a failing run. Each was read against the manual of 0.7.1.
The stronger promise stands where a test shows that it holds. The tests that are named run in the gate.

## Contradictions

| The stronger promise | What spoke against it | Verdict |
|---|---|---|
| The promises hold through any mix of faults. | Control could stop until an operator acted, and a cluster might not recover from a lost zone. | Control is fixed: `TestControlDoesNotYieldToOldMachinesThatRestart`, `TestARestoredControlRestartsBeforeAnyNodeReachesIt`. [The zone](bugs/zone-cut-collapse.md) has its own record. |
| One tenant cannot take the processors from others. | A large new tenant can overwhelm a cluster. | The promise stays, and that is [a bug](bugs/large-new-tenant.md). |
| An overloaded node works at its full rate. | A bulk load was saved at a third of it. | The promise stays. It was a bug, and has left the known issues. |
| Cores may be half busy. | Keep them under a third. | Half stands, and the other advice is gone. |
| A gap is as narrow as 15 minutes. | It is a day if the members learned of the writes from keepers, or they predate 0.7.0. | [**Does not hold**](bugs/gap-a-day-wide.md) there. It refuses too much, and never too little. Both pages say so. |
| A failure during a move costs up to 3 s. | Beside a swamped member a move has nine. | [**Does not hold**](bugs/swamped-move-waits-longer.md): `TestAMoveBesideASwampedMemberHasMoreTime`. It is the price of relieving such a member at all, and the table of guarantees had both figures until control learnt to tell a member that is slow from one that has stopped. |
| A rule never acts on a short answer. | Rules run over accepted losses, and over another group's missing recordings. | A rule waits for recordings that are being filled in. An accepted loss is the operator's word, and gives a warning. As in Prometheus, a recording that is merely due is not waited for. |
| Rule groups have the guarantees of rows. | An expired doubt left them short and unmarked. | Holds: `TestADoubtCoversGroupsAndLimitsPastTheRetention`. |
| A tenant's command survives the loss of control's disks. | It "may be lost". | Holds: `TestADeletionSurvivesTheLossOfControlsData`. It is lost only [with every copy](bugs/what-a-rollback-leaves-no-trace-of.md). |
| An `intact` backup counts as whole. | It may lack a tenant. | **Cannot hold** for [what 0.6.0 wrote](bugs/what-a-rollback-leaves-no-trace-of.md). The manual gives the exact case. |
| Before the finish, only what 0.6.0 reads is stored. | Label files, a `rules` token, and the cache. | Holds for rows and records: `TestARollingUpgradeFailsNoRequest`. The page names label files and the cache, and the changelog the token, which is made offline. |
| A load balancer never loses every node. | The chart's Service followed `/-/ready`. | [Fixed](bugs/service-follows-readiness.md). |
| One copy on any node is enough. | One keeper was not. | Holds: `TestH4RowsThatOnlyOneKeeperHasAreReadAgain`. |
| An old disk catches up before it votes or answers. | It may commit after hearing one partner. | Holds for vouching, the only vote that an old disk could get wrong: `TestAnUnprovenReaderDoesNotVouch` and the models. Its copy of a new write counts sooner, since that is a real fsync. |
| An import needs a token that reads and writes. | The help asked for an admin's. | The help agrees. |
| Limits and groups are in backups. | No page said when a restore leaves them out. | Holds, and the report says: `TestARestoreReportsGroupsAndLimitsApart`. |
| Every request was served in a zone's cut. | Other runs failed some. | Both are true of their runs. The README links to the worse ones, and has the 4% as a known issue. |
| A fault test is never eased. | A floor was changed, and three tests came to require what had failed them. | The rule stays. Those four are below. |
| A 400 or a 413 saves nothing. | An import may have saved its first lines. | Holds for writes. An import has no bound on its size, so it cannot be held back whole, and the table says so. |

## Caveats

| Caveat | Verdict |
|---|---|
| A clean stop is no seal. | Stays. After a reboot, [an old disk looks the same](control-never-acquits.md). |
| OTLP sources in separate requests can share a series. | Stays, since stored series cannot be renamed. The manual says so, and `TestDifferentOTLPSourcesAreDifferentSeries` covers the rest. |
| A pair can miss a peak, a burst or a reset. | The peak is fixed: `TestThePeaksOfTwinsAreThoseOfAllTheirRows`. The others stay, where no twin saw both sides. |
| A kill at registration, and a hole over an unsaved write. | Stay. Both leave [the bytes of a real loss](../docs/guarantees.md#limits). |
| An empty control does not believe a lone disk. | Stays, for the same reason. |
| A tenant's rule can become unconfirmed. | Stays only where nothing shows which command came last: `TestAJoinKeepsEveryCommandThatSucceededOrLeavesItUnconfirmed`. |
| A move has nine seconds. | Stays, as above. |
| Superseded histories keep purged rows. | Stays. They may have [the only copy](bugs/expire-superseded-before-the-restore.md) of others. |
| The simulator's floor applies to the mean of a short run. | Stays. It was not judged again here. |
| A node back on its first machine is outside the model. | Narrowed to replaced control machines that run on. |
| Queries are rationed after a refused write, and a write waits 8 s at most. | Stays. Both are prompt refusals in an overload. |
| A write fails if both other replicas take 3 s, and a node on slow disks starts slowly. | Stays. The first takes two faults, and the second is speed. |
| A large new tenant, and a zone's loss with little spare CPU. | Bugs, as above. |
| A lost zone fails 4% of a large tenant's writes. | A bug, in the known issues. |
| A bulk load gets 503s with one node down. | A bug, as above. |
| Two doubts that the simulator could not explain. | [A bug](bugs/unexplained-doubts.md). |
| A contradictory index panics. | [Fixed](bugs/contradictory-index-panics.md). |
| Slower stand-ins, slower dense heals, a slow third copy over a cut link, and slow writes in a rebuild. | These four are about speed, and stay in [Performance](../docs/performance.md#known-slow-cases). |
