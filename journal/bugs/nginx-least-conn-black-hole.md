# With `least_conn`, a node that refused at once drew nearly all writes

- **Found by** an independent test of the fixes to clients.
- **How it showed.** With one node of three refusing and two slow imports on the others, over 80% of writes failed, in place of a third.
- **Cause.** [The fix for a frozen node](nginx-frozen-node.md) chose the node with the fewest connections. A 503 frees its connection at once, and counts as no failure.
- **Fix.** Nodes take turns again.
- **Cost.** A frozen node stalls more senders, each for 25 s.
- **Test.** `TestBehindNginxANodeThatRefusesGetsOnlyItsShare`.
