# A node with no seats that missed a rebuild put the cluster in doubt

- **Found by:** an independent test of control.
- **Showed as:** a second rebuild when the node returned, and a doubt on every shard.
- **Cause:** no witness named the node, and any running node without an entry passed for proof that control had gone back.
- **Fix:** running witnesses also name the nodes that have no seats. An unknown start from before the last rebuild is told to start again.
- **Cost:** a rebuild waits its 10 s for such a node too.
- **Test:** `TestASpareNodeThatMissedARebuildRaisesNoDoubt`.
