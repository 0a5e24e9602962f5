# A restart of all three members forgets an alert's text

**Found** by a review of the fix for [takeover-drops-kept-alert](takeover-drops-kept-alert.md).

**How it showed.** An alert that only `keep_firing_for` held came back with `NaN` for `$value`, and its wait began again. So did a group's alerts past the 256th, after any takeover.

**Cause.** What rows cannot tell was kept only in memory. It rode on every claim for a lease, so it had to be small.

**Fix.** [Notes](../../docs/formats/alerts.md) have a call of their own, hold whole alerts, and are saved in each member's directory.

**Cost.** A new file, which is replaced every 2 s on a node whose shards have alerts. Notes count toward their tenant's memory for rules. A power cut can set an alert's text back by those 2 s.

**Test.** `TestARestartOfAllMembersKeepsTheTextOfAKeptAlert` and `TestAMemberThatWasWipedGetsTheTextsOfManyKeptAlerts`.

**Rejected.** A third series for each alert would differ from Prometheus, and an annex's rows never expire.
