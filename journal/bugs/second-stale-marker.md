# A series that ends in a gap gets a second stale marker

**Found** in a recorded run under faults, and by an independent test of the fixes to rules.

**How it shows.** A recorded series ends while its rule misses slots. It has its marker at the right slot, and another at the slot where the rule resumed. An export shows both. No PromQL answer differs, since the series is stale either way.

**Cause.** The slot that is due is evaluated before the gap is made up. It ends the series that the rule last recorded and no longer has. Making up then finds the true end.

**Why it stayed open.** When the later marker is written, it is needed: without it the series would stay current until the gap is filled, and for five minutes if the gap is given up. To avoid it, every recording would have to wait for its whole gap.

**Fix.** Since [the ruler never writes for the past](../rules-never-write-for-the-past.md), the series ends once, where its rule resumes. `TestASeriesThatEndsInAGapHasOneMarker` shows it.
