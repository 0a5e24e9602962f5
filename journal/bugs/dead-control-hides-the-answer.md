# A node on an old disk never started while one control process was down

**Found by** the simulator, in storms with two controls. d3e39d4 has the same code.

**How it showed.** A node that had been put back to an old copy of its disk logged "still trying to register" for as long as the last process of its `--control` was down, though control was active.

**Cause.** Such a start is refused once, and must then insist. A node tries each control process and returned the last one's error, so the dead one's hid the refusal. It hid other reasons for a wait in the same way.

**Fix.** The active controller's answer is returned, wherever it came in the order (`MoreTelling` in `internal/control/wire/client.go`).

**Cost.** None.

**Test.** `TestANodeOnAnOldDiskStartsWhileAnyOneControlProcessIsDown`.
