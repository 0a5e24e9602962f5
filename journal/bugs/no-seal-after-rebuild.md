# After a rebuild of control, a running node's seal stayed void

**Found by** an independent test that recorded clients under faults.

**How it showed.** Any time after a rebuild, a node whose process was killed came back unproven. Beside one node that was down, queries were refused. Beside a lost disk, that was a doubt.

**Cause.** A rebuild gives each running node a new generation and start count, but its mirror kept those with which it had begun.

**Fix.** The node writes the new ones to its mirror. Control has admitted that very process, so its seal says no more than a clean stop's would.

**Cost.** None.

**Test.** `TestANodeThatRanThroughARebuildHasASealAgain`.
