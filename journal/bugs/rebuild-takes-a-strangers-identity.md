# A rebuilt control took another cluster's identity

- **Found by:** an independent test of control.
- **Showed as:** the only true disk refused, after a foreign one had been started for 15 s beside two empty nodes.
- **Cause:** a single disk could name the cluster, and the empty nodes completed the rebuild.
- **Fix:** a lone disk that was last used on another machine or path ends a rebuild only once an operator has forgotten all the other nodes. When it stops calling, another cluster's disk takes the lead.
- **Cost:** a true disk that is both alone and moved needs that step.
- **Test:** `TestALoneDiskNamesTheClusterOnlyOnAnOperatorsWord`.
- **Limit:** a lone foreign disk in the very place where it was last used is believed. Nothing that survives tells it from the true one. Its shards are halted, and the true disk is refused unchanged, so emptying control and the other nodes again undoes it.
