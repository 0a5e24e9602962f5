# A resumed restore lifts another history's marks

**Found by** an independent test of the operator's tools, in three runs of three.

**How it showed.** A site was rolled back past a purge, and backed up again. A restore was killed, and resumed with the `--backup` that `holes` named. It exited 0, and an export gave 20 of 5,020 rows as whole.

**Cause.** `newMarker` ranks the marks of several histories above a single backup only in another cluster.

**Open.** Ranking them so in the site itself passed that case, but not yet a whole run of the gate.
