# While Alertmanager hung, one tenant's alerts filled a node's memory

- **Found by** an independent test of [the fix for bursts](burst-of-alerts-dropped.md). It was never released.
- **How it shows.** With `$value` in a label and long annotations, a node of 512 MiB reached 1.5 GiB.
- **Cause.** The queue had one place for each alert and no limit, but such alerts are new at each evaluation.
- **Fix.** The queues for an Alertmanager may hold as many bytes as the node has for the state of rules. Past that, the largest loses a quarter, drawn by lot. A request is bounded in bytes too, and is made only once it has a connection.
- **Cost.** A tenant past that limit loses some alerts until their next repeat. They are counted and logged.
- **Test.** `TestAFloodForAHungAlertmanagerIsBoundedAndCostsNoOtherTenant`.
