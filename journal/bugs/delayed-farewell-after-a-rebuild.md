# A delayed farewell made control ignore a running node

**Found by** the simulator, in one of 2,500 fresh seeds.

**How it showed.** A node stopped and started again, control was rebuilt, and only then did the farewell of the first start arrive. Control took the node for stopped, ignored its heartbeats until its next start, and gave its seats away.

**Cause.** After a rebuild any earlier start at the node's address may take the new count, and its farewell passed the same check.

**Fix.** A farewell counts only with the node's present start count.

**Cost.** A node that stops between a rebuild and its next heartbeat leaves no seal.

**Test.** `TestADelayedFarewellDoesNotStopTheStartThatARebuildHasHeard`.
