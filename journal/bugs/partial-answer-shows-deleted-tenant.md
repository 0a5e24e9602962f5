# A partial answer showed a deleted tenant's rows

- **Found by:** a review of the records (R23), and then a story in the simulator.
- **Showed as:** a node that was cut off before `tenants delete` answered `partial_response=true` with the tenant's rows.
- **Cause:** a query hears of a tenant's rule from the two members that vouch for a shard. A partial answer read on without them.
- **Fix:** it shows the rows of such a shard only once another of the tenant's shards has had a quorum, or control has given the present rules.
  Control commits a transaction before it answers, so a deposed controller cannot. Otherwise the shard is only a gap, whose text says why.
- **Cost:** availability. A node that reaches neither control nor a quorum gives a partial answer with no rows, as when two zones of three are down.
  It cannot tell that from being cut off while a deletion succeeds. Such an answer takes up to 3 s longer. A backup still takes what the node holds.
- **Tests:** `TestAPartialAnswerHasNoRowOfADeletedTenant`, `TestAPartialAnswerGoesByThePoliciesThatControlHasNow` and `TestAPartialAnswerGoesByAPolicyThatItHearsOfLate`.
- **Weighed and dropped:** a lease from control ends in the same empty answer, and makes each deletion wait it out. Having a deletion wait for every node lets one dead node block it.
