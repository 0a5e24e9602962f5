# A node that cannot reach control is emptied, while status says that all is well (open)

- **Found by** an independent test.
- **How it shows.** One node's packets to control were dropped. Control gave its shards to a neighbour, but status said `converged`, listed it as `up`, and no alert was pending.
- **Cause.** Status says nothing of a node that answers the census and is not live in control's overview. `StemmaControlDown` takes the least silence of all nodes.
- **A possible fix.** Warn of such a node in status, and alert on each node's silence.
- **Test.** `TestKnownStatusWarnsOfANodeThatControlDoesNotHear`.
