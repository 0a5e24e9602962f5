# Balance gave seats to a node in its rebuild

**Found by** a benchmark of a lost disk, in which 60 such moves began and most timed out.

**Cause.** A wiped node looks light. The planner passed it over only until its seats had been dealt out, and while it was a source or receiver of shelves.

**Fix.** Neither balance nor the dealing out of another's seats chooses a node that says that it is refilling. The benchmark was not run again.

**Test.** `TestARefillingNodeIsGivenNoSeatForBalance`.
