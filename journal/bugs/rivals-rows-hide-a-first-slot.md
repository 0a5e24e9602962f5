# After a takeover, a rival's rows hide that a series' first slot was missed

**Found** by the simulator, in the comparison with Prometheus under faults.

**How it showed.** A recorded series began one slot late, and nothing was counted as given up.

**Cause.** A slot with rows counted as recorded if the rule had later ones. Those rows were another group's, and a series that begins there has no gap to show.

**Fix.** An evaluator's claims say which slots each rule owes.

**Cost.** Up to 256 runs of 30 bytes in the claim of a group that owes.

**Test.** `TestASeriesFirstSlotIsMadeUpAfterATakeoverThoughARivalHasRowsInIt`.
