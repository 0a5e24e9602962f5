# After a takeover, two slow evaluations passed for five slow minutes

**Found** by an independent check of a recorded run.

**How it showed.** After an outage, syncs were slow for 42 s and the evaluator was killed. `count_over_time(r[30s])` was recorded as 3, and all 30 rows of `r` were then made up. Once an alert fired falsely.

**Cause.** [A slow spell](slow-spell-reads-outage-gap.md) is measured from the group's last quick evaluation, and a node that takes over knows of none. An outage of over five minutes counted as a slow spell too.

**Fix.** The spell begins no earlier than the takeover, or than the end of an outage that found the group quick. A group that changes hands after only its first evaluation still counts as one that was never quick.

**Cost.** In a group that is always slow, the rules that look back on its recordings wait up to five minutes after a takeover.

**Test.** `TestASlowSpellCountsNeitherAnOutageNorTheTimeBeforeATakeover`.
