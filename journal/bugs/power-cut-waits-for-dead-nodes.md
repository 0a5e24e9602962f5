# After a power cut, queries waited for two nodes that were replaced long before

- **Found by** an independent test of [suspended proof](../suspending-proof.md), before any release had the bug.
- **How it showed.** Two nodes in different zones had been replaced or drained, and not forgotten. After a power cut with intact disks, every query got a 503 until an operator forgot one. One such node and a lost zone were enough too.
- **Cause.** Only a forgotten node ceased to be a witness. So every start had unheard witnesses in two zones, and no two members proved each other.
- **Fix.** Control marks such a node in the roster as relieved, with the epoch, and nodes lodge nothing with it. A start passes it over only if its disk has the mark that control has. Any count on that node is then from before the disk's time.
- **Passed over.** Ignoring every node that is written off. It may have taken a count before that, from a member whose old disk starts later.
- **Tests.** Those of `relieved_witnesses_test.go`, and `TestAStartPassesOverOnlyTheReliefsThatItsDiskKnows`.
- **Cost.** One transaction of control, and one write of each node's roster, when a node is relieved or reinstated.
- **Left.** A start with no seal, on a disk from before the reliefs, awaits those nodes until they return or are forgotten. That includes a disk that release 0.8.0 wrote last. Proven partners prove it, but two such members of a shard wait at a later power cut.
