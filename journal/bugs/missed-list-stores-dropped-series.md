# A node that missed a new list stores the series that it drops (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A change is in force on every node when the command returns" (docs/relabelling.md), on which step 1 of the runbook for a leak relies. docs/limits.md allows "seconds" for limits in general.
- **Steps:** Pause one node. Run `stemma tenants limits t --drop-series '{email!=""}'` through another, which succeeds with no warning. Resume the node, and send it such series.
- **Showed as:** It stores them, for 4 s in one run and by the code for up to its next look, 10 s later. In the same way, it gives a 400 by a limit on labels that was raised during its pause. If it is paused only after the command, it drops all.
- **Cause, as read:** `Service.Standing` in `internal/node/quota/watch.go` stays `Confirmed` however old the last look is, and only writes that a known list changes are confirmed.
- **A possible fix:** Let a look lapse after a lease that the command outwaits, and have writes wait for a new one. Confirm a limit on labels before it rejects a row.
- **Test:** `TestKnownANodeThatMissedAListStoresNoRowThatItDrops`, which is expected to fail.
