# A backup or a restore waited ten minutes for a frozen node

- **Found by** a review of the fix of [restore-beside-a-hung-disk](restore-beside-a-hung-disk.md).
- **How it showed.** The node at `--addr` froze. The command exited 1 after ten minutes, and resumed when it was run again. No row was lost, and nothing was called whole.
- **Cause.** The command knew one address. A step has five minutes, and is taken twice.
- **Fix.** The outline names every node's URL. While a step waits, its node is probed. Once that gives no answer, or refuses the connection, the steps go to another ready node of the same cluster.
  Any node can take any step, and any step can be repeated, so nothing else changed.
- **Rejected.** Simply giving up on a silent node. It cannot be told from one that is paused, so a nightly backup that outlasts a pause would fail. The command gives up only if it has not yet heard of any other node.
- **Cost.** One probe every 5 s for each step that is that slow. The command's token may go to a node that `--addr` did not name, though never without TLS if `--addr` has it.
- **Left.** Nodes of 0.6.0 name no others, and a machine that reaches only one node waits as before. Load balancers and hung reads were [fixed later](backup-waits-for-a-hung-holder.md).
- **Tests.** `TestAStepGoesAroundANodeThatDoesNotAnswer`, `TestAStepNoticesAFrozenNode` and `TestABackupOutlivesItsNode`.
