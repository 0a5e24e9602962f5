# One tenant's long labels, or its backfill of decades, had every tenant's writes refused

**Found by** independent tests of overload, as two leads.

**How it showed.** Three nodes of 256 MiB shared four cores, and 30 small tenants made 20 writes a second. Beside 16 senders of labels of 60 kB, about 60% of those got a 503.
A flood of backfill over 7,000 days failed 261, nearly all of them in the 30 s after it had ended. The lead had 135 s of that.

**Causes.** Full heads take a small node to its guard, which refuses everybody. Nothing held the one tenant back before that. A head for each of thousands of days takes long to flush,
and each step of a flush listed all heads. A long label counted for nothing until it was indexed, and as one ordinary series in the ration.

**Fix.** While heads are three quarters full or memory is short, a node coordinates nothing for a tenant that has added an eighth of the heads' bound in about the last 5 s, unless it is alone (`ingest/glut.go`).
Its routers wait, as for any busy member. A write on a closed day counts 8 KiB more, and long labels count by their size.

The guard often relents at the next collection, so up to 128 small writes wait 3 s for it. A write that a member's guard refuses is tried again as slowly as at full heads.
A tenant that is alone does neither. A flood of new series under the race detector had run out of its four minutes, but the waits were not shown to be the cause.
On a busy machine that test ran out with them, without them, and at 6b15ecc6, in one run each.

**Cost.** That tenant's rate: 3,520 of the long series were saved in 20 s, where about 5,100 had been. The backfill was no slower. The cost to ordinary writes, one more lock and look-up for each, was not measured.

**Tests.** `TestKnownOthersAreServedBesideAFloodOfLongLabels` and `TestKnownOthersAreServedBesideAndAfterABackfillOfDecades`. Without the fix 144 and 4 writes failed, and with it none in three runs of each.

**Failed attempt.** Counting long labels by their size changed little by itself: 294 writes still failed in 30 s.

The flood of long labels still took a node past its budget, which [a later fix](long-labels-flood-passes-the-budget.md) ended.
