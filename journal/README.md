# Journal

Each page records one decision: the problem, the options with their numbers, why one won, and what went wrong on the way. Its figures
are those of the code at the time. The [manual](../docs/README.md) states the present.

*The design study* is the set of prototypes and measurements made before the first commit. Only its model of who may vouch is in this
repository, as [`internal/lab/model/vouching`](../internal/lab/model/vouching).

[`bugs`](bugs) has a page for each bug that has been worked on since d3e39d4: who found it, how it showed, its cause, the fix, its cost and its test.
[The work on 0.9.0](round-0.9.md) counts the bugs that were found, fixed and left open for that release, and [its changed tests](changed-tests-0.9.md) have a page of their own.
[What the records admitted](what-the-records-admitted.md) gives the end of each fault that these pages had left standing, or that was only suspected.
[Contradictions in the manual](contradictions-in-the-manual.md) gives a verdict on each that a review of 0.7.0 found.

| Area | Decision |
|---|---|
| Lineage | [Extents beside claims](extents-beside-claims.md) |
| | [Folding the catalog](catalog-folding.md) |
| | [Time bounds for missing writes](time-bounds.md) |
| | [Whose rows a hole has](tenants-of-a-hole.md) |
| | [Rows as a set, not retry tokens](rows-as-a-set.md) |
| Cluster | [Who may vouch](who-may-vouch.md) |
| | [Inheriting an undecided write with its rows](undecided-writes.md) |
| | [Old machines, and a control that forgets](twins-and-rebuilds.md) |
| | [Disks that control cannot check, and disks that turn up](old-disks-and-salvage.md) |
| | [Neither silence nor length shows that a disk is current](silence-and-length.md) |
| | [Control's disk may accuse, and never acquit](control-never-acquits.md) |
| | [Missing evidence suspends proof](suspending-proof.md) |
| | [Everything stored has an owner, and an id has one holder](owners-and-holders.md) |
| | [Two of three, without a leader](two-of-three.md) |
| | [Control in its own processes](control-processes.md) |
| | [Hide, then purge, on the word of most machines](hide-then-purge.md) |
| | [Deleting a tenant is a line in time](deleting-tenants.md) |
| | [One predicate says whether a row is purged](one-purge-predicate.md) |
| | [Deleting series](deleting-series.md) |
| | [Confirming an erasure](confirming-an-erasure.md) |
| | [Rival controls' rules are joined, or left unconfirmed](rival-rules.md) |
| | [Upgrades with no stop](rolling-upgrades.md) |
| | [Leaving cluster version 6 behind](leaving-a-version-behind.md) |
| | [Placement](placement.md) |
| | [One rule for where copies may go](where-copies-may-go.md) |
| | [Joining shards](joining-shards.md) |
| | [Where shelves go](shelves.md) |
| | [Health from evidence](health.md) |
| | [Half-broken machines](half-broken-machines.md) |
| | [Status in a heal, and in a large fleet](status-in-a-heal.md) |
| | [Control among starved machines](starved-machines.md) |
| | [What grows with the fleet](a-thousand-nodes.md) |
| | [Four hundred nodes](fleet-at-400.md) |
| | [A lost zone and a lost disk on many machines](fleet-on-many-machines.md) |
| | [Dense nodes on many machines](dense-fleet.md) |
| | [Where the time of a heal goes](where-the-time-goes.md) |
| | [Healing in 0.8.0: what stands in the way](healing-0.8.md) |
| | [The target on many machines](the-target.md) |
| | [A lost zone, before and after the work on 0.9.0](zone-0.9.md) |
| | [A zone's return, with no timer and no lapse](a-return-without-timers.md) |
| | [A rebuild among 400 nodes](rebuild-at-400.md) |
| | [Keepers on 405 nodes](keepers-at-400.md) |
| | [A backfill that is copied once](backfill.md) |
| | [Importing blocks as an ordinary client](importing-blocks.md) |
| | [Checking an import against its source](checking-an-import.md) |
| | [Timing a lost disk](lost-disk.md) |
| | [Dealing a rebuild again](dealing-a-rebuild-again.md) |
| | [Using the whole zone for a rebuild](using-the-whole-zone.md) |
| | [Machines and roles](machines-and-roles.md) |
| | [Why dealing again had made a rebuild slower](rebuild-on-slow-disks.md) |
| | [How long to wait for a node](waiting-for-a-node.md) |
| | [Starting a rebuild after a minute](starting-a-rebuild-early.md) |
| | [A rebuild beside clients](a-rebuild-beside-clients.md) |
| | [The end of a rebuild among 60 nodes](end-of-a-rebuild.md) |
| | [What a zone's outage costs](zone-outage.md) |
| | [Serving through the loss of a zone](zone-cut-at-load.md) |
| | [What held up a lost zone's clients](a-lost-zones-slowest.md) |
| | [The edges of a fault](edges-of-a-fault.md) |
| | [Why a lost zone's stand-ins were late](late-stand-ins.md) |
| | [Frames on TCP between processes](peer-transport.md) |
| | [Making the obvious operation safe](safe-operations.md) |
| | [Status and verify](status-and-verify.md) |
| | [Counting copies cheaply](counting-copies.md) |
| Writing | [Finding a row's series](series-identity.md) |
| | [An OTLP source is a series](otlp-sources.md) |
| | [The head's layout](head-layout.md) |
| | [The cost of a row](cost-per-row.md) |
| | [One memory budget](memory-budget.md) |
| | [One pool of memory](memory-pool.md) |
| | [Series in pages that share their labels](series-pages.md) |
| | [Making a commit cost one short fsync](log-commit.md) |
| | [When to flush, and how long a segment lives](segments-and-flushes.md) |
| | [No reading of a log is a reason to delete it](kept-segments.md) |
| | [Relays for a large tenant's writes](relays.md) |
| | [Bundles, and a tenant that was cut too finely](bundles.md) |
| | [Holding requests back at the router](overload.md) |
| | [Fair shares, with no limits configured](fair-shares.md) |
| | [Pacing a large tenant on a crowded router](pacing-with-a-floor.md) |
| | [What refused a large tenant's writes in a zone's cut](weak-routers.md) |
| | [Lending idle cores, and shedding in order](lending-and-shedding.md) |
| | [A dense zone's queries](a-dense-zones-queries.md) |
| | [Parts that queries find unindexed](missed-parts.md) |
| | [Reads while a zone is away](reads-in-a-cut.md) |
| | [Starting at full load](starting-at-full-load.md) |
| | [Cheaper calls for small requests](cheaper-calls.md) |
| | [Fewer wake-ups, shared shipments and cheaper first meetings](fewer-wake-ups.md) |
| | [Keeping one tenant from hurting the rest](limits.md) |
| | [Limits for the whole cluster](cluster-limits.md) |
| | [Trustees of the limits](trustees-of-the-limits.md) |
| | [Usage is a book that any node may keep](usage-as-rows.md) |
| | [An audit that never stops an operator](audit.md) |
| | [Relabelling at the door](relabelling.md) |
| | [Seeing and stopping queries](seeing-queries.md) |
| | [Cardinality, metadata, remote read and queries across tenants](mimirs-calls.md) |
| Storage | [A store that knows nothing of shards](a-store-without-shards.md) |
| | [Our own log for the index](own-index-log.md) |
| | [Samples are bit-packed decimal integers](value-encoding.md) |
| | [Blocks are 64 KiB](block-size.md) |
| | [Compaction is planned in layers](compaction-policy.md) |
| | [Every replica compacts](who-compacts.md) |
| | [Disks that cannot be read, rot, or are full](bad-and-full-disks.md) |
| | [Footers and replay within the budget](paged-footers.md) |
| Repair | [Heal time](heal-time.md) |
| | [Handing past days to keepers](keepers.md) |
| | [A copy is read before another is deleted](reading-back.md) |
| | [A short outage is one part a day](fetched-bytes.md) |
| | [Copying at the disk's speed](heal-pipeline.md) |
| | [Repair as a stream](heal-stream.md) |
| | [Moving files, and readers without a lock](moving-files.md) |
| | [What surrounds a brief repair](brief-repairs.md) |
| | [Small parts share a file](packs.md) |
| | [Fetching and writing only what was lost](only-what-was-lost.md) |
| | [One budget for background work](background-budget.md) |
| | [The clients' tail during a heal](clients-tail.md) |
| | [Background work gives way](giving-way.md) |
| | [Both sources flush for a repair, in pieces](flush-in-pieces.md) |
| | [The last of the clients' tail](last-of-the-tail.md) |
| | [Healing a dense node](dense-heals.md) |
| | [Shipping the log in place of a flush](shipping-the-log.md) |
| | [Rolling restarts, and what a warm-up costs](warming-up.md) |
| | [Why three copies came late](a-slow-return.md) |
| | [Stand-ins only log](parked-writes.md) |
| | [A merge barrier, and no write id on rows](barrier-or-row-ids.md) |
| | [Backups by extent, restores by block](backups.md) |
| | [Restores and deleted series](restores-and-deleted-series.md) |
| | [A place's backups form histories](backup-histories.md) |
| | [A mark ends only on evidence](marks-end-on-evidence.md) |
| Querying | [Reading one replica, vouched for by two](reading-one-replica.md) |
| | [Reading closed days from keepers](reading-keepers.md) |
| | [The label index](label-index.md) |
| | [Label files](label-files.md) |
| | [One label index for heads, open days and closed days](label-deltas.md) |
| | [Evaluating on the replica](pushdown.md) |
| | [Panels of ninety days](long-panels.md) |
| | [A result cache that is never stale](result-cache.md) |
| | [The fixed cost of a small query](small-queries.md) |
| | [Counting a pair of agents once](pairs.md) |
| | [A cut export must not look whole](cut-exports.md) |
| Rules | [Rule groups are rows on a day that never ends](rule-groups-as-rows.md) |
| | [Evaluating rules on the members of their shard](evaluating-rules.md) |
| | [The ruler never writes for the past](rules-never-write-for-the-past.md) |
| | [One record of a tenant's outage](one-record-of-an-outage.md) |
| | [Telling readers that a recording lacks rows](shortfalls-of-recordings.md) |
| Design | [Four mechanisms that looked spare](what-could-go.md) |
| Testing | [Ordinary blocking code under a deterministic simulator](blocking-code-under-a-simulator.md) |
| | [A simulator that runs the real node](simulator.md) |
| | [Four small models, and a story for each guard](models.md) |
| | [Checking the order of locks from the source](lock-order.md) |
| | [A history checker with bounds](history-checker.md) |
| | [Checking the promises from outside](promises.md) |
| | [A gate of fifteen minutes](gate.md) |
| | [A test's patience follows the host's speed](patience.md) |
| | [Running the new tests on the release](tests-against-the-release.md) |
| | [Sites that a review named in reads](reviewed-sites-of-reads.md) |
| | [What slow and failing seeds showed](slow-seeds.md) |
| | [Working while S3 is away](s3-away.md) |
| | [Testing an upgrade from an archive](released-data.md) |
| | [Fuzzing the parsers of writes](fuzzing-the-parsers.md) |
| | [Load that checks every answer](checked-load.md) |
| | [A soak of 120 days in an hour](soak.md) |
| | [Benchmarks that look like the user](hard-recoveries.md) |
| | [A command for each healing target](benchmarks-for-healing.md) |
| | [Pooling heals for a p99](pooled-heals.md) |
| | [Measuring against the release](against-the-release.md) |
| | [What the fixes since d3e39d4 cost](cost-of-the-fixes.md) |
| | [Every target beside its figure](targets.md) |
| | [The baseline: v0.1.0](baseline.md) |
| | [Earlier runs](earlier-runs.md) |
