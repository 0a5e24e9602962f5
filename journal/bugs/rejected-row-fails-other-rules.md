# One rejected row fails every rule of its write

**Found** by a review of the code.

**How it showed.** In the simulator, a sound rule showed another's error.

**Cause.** Their rows shared a write.

**Fix.** After such an error each rule's rows are sent alone, and a rule that has failed keeps a write of its own.

**Cost.** One repeated write.

**Test.** `TestARejectedRowFailsOnlyItsOwnRule`.
