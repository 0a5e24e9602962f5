# A drain that waited for an unreadable file succeeded when the node went down

**Found by** an independent test of the changes to readiness.

**How it showed.** It said that the node held nothing and could be forgotten, while the node had the last copy of a hole's rows.

**Cause.** Only a node's own report names such files, and the drain took a missing report for an empty one.

**Fix.** A drain ends only while the node is up and registered.

**Cost.** The drain of a dead node never ends, even if no record names it. `forget` is the command for that.

**Test.** `TestADrainEndsOnlyOnTheNodesOwnWord`.
