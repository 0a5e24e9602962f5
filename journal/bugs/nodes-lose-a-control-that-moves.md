# Nodes lost control when all its machines were replaced quickly

**Found by** an independent test of the runbooks.

**How it showed.** Three control machines were replaced in turn, each once all were ready, in about two seconds. Afterwards some nodes could not reach control, and did not register after a restart.

**Cause.** A node learns new addresses from a control process at one that it knows. It tries every 0.7 s, and could miss all the time in which one was left. Control was ready before it had heard any node.

**Fix.** After a change of addresses the leader is not ready until every node has them, or 10 s have passed (`untold` in `internal/control/tenure.go`). A node that gets no answer from control
asks its peers which tenure they follow, and tries a later one's addresses too (`internal/node/member/controls.go`). That also serves a node that was down throughout.

**Option that lost.** Having control call the nodes. A copy of a cluster, started at other addresses, would then draw the real one's nodes to itself.

**Cost.** While a node is down, each replacement takes 10 s longer. A node that starts with an address in `--control` that its disk never knew does not ask its peers, since it may have been moved on purpose.

**Tests.** `TestNodesFollowControlMachinesThatAreReplacedAsFastAsTheyAreReady` and `TestANodeThatMissedTheReplacementOfAllControlMachinesAsksItsPeers`, each seen to fail without its part.
The runbook's script held six times of six on real processes, with no pause.
