# A node that missed a new list stores the series that it drops

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A change is in force on every node when the command returns" (docs/relabelling.md), on which step 1 of the runbook for a leak relies. docs/limits.md allows "seconds" for limits in general.
- **Steps:** Pause one node. Run `stemma tenants limits t --drop-series '{email!=""}'` through another, which succeeds with no warning. Resume the node, and send it such series.
- **Showed as:** It stores them, for 4 s in one run and by the code for up to its next look, 10 s later. In the same way, it gives a 400 by a limit on labels that was raised during its pause. If it is paused only after the command, it drops all.
- **Cause:** `Service.Standing` in `internal/node/quota/watch.go` stays `Confirmed` however old the last look is, and only writes that a known list changes are confirmed.
- **Fix:** A write waits for a new look if none has succeeded for 5 s, and a command that some node has missed outwaits that. A node that was cut off, and whose looks have been failing, still goes by its old lists for the second or two until one succeeds.
- **Cost:** A node that takes writes looks every 3 s in place of 10. A command takes 5 s while any node is away, and the first write after a pause waits for a round trip, or for 1 s at most.
- **Test:** `TestANodeThatMissedAChangeLooksBeforeItsNextWrite`.
