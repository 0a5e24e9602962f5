# Rival controls' rules are joined, or left unconfirmed

**Problem.** Control machines that were replaced or put back go on giving out versions of the tenants' rules, and the versions of two tenures cannot be compared.
Five fixes had each taught the rebuild one more guess. [One bug](bugs/old-control-rules-win.md) still purged a tenant whose deletion had been undone.

## Options

| Option | Outcome |
|---|---|
| After every rebuild, purge nothing until an operator confirms | Not built. It stops the loss, but the rows stay hidden without a word. With a 503 in place of that, every rebuild stops all long queries of tenants that have a retention. It also misses a rival's table that replaces a node's with no rebuild, when its version is higher |
| Paxos terms for all of control | Not built. It needs a stored promise and two rounds, and an undo would wait for two proven nodes. The bug closes without it |
| Confirm a rule if all witnesses have the same | Not built. A node that was only behind would call for an operator |
| **A version vector on the table, and the last command on each rule** | Tells a node that is behind from a rival. An undo that cannot wait needs no mechanism of its own: it is one more branch |
| **With that, each tenure notes once that most nodes have stored its table** | Overrules a rival's failed commands with no operator. Without the note, every failed command on the same tenant would need one |

The note is sound because a node only takes a table that covers its own. Two majorities share a node, so of two tables that majorities have stored, one covers the other.

An unconfirmed rule is stored as the *lesser* of the two, with the rest as a claim beside it. So code that knows nothing of claims keeps the rows. Writes of the rows in question get a 503, since senders drop a 403.

## What the model found

`lab/model/tenures/policies.go` has three nodes, an undo, a repeated deletion, the end of the grace and the purge. Any node may go to any control.
With all clauses it finds no failure in 8.4 million states for two controls and six changes, or in 2.4 million for three controls and three. Each of its six clauses is needed.
It leaves out old disks of nodes, moves and more than one shard; the simulator's stories have those.

It broke three drafts:

1. The first dropped a rival's floor if no purge had followed, as 0.6.0 does. But the rival had counted one node before that node left, counted a second later, and purged after the undo had succeeded.
   A floor that is dropped is now part of the claim, and an undo of it waits for every node.
2. The rival could still commit its purge on those stale reports, and a rebuild of the rival then spread it, though no node had erased anything.
3. A stamp for "every node has this table" did not cure that: the rival could be rebuilt with a node that had yet to hear of the stamp.
   What works is that a rebuild takes back a purge which only control has, and remembers which, in case a node turns up with it.

The simulator found one more. A node joined a peer's rival table with its own and kept only the result. That descended from both, so the failed command could never be overruled there. A node now keeps the branches apart.
`TestSeedsWithRivalPolicies` then emptied and put back control at random, amid failed commands and nodes that missed the news. In 2,500 seeds no whole answer went against the last command that had succeeded.
The history checker deletes a tenant and undoes that throughout its faults.

## Acks carry the rules

A node that had missed a `reopen` [reported rows as saved that were hidden](bugs/missed-reopen-takes-hidden-rows.md). Each shipment now names its sender's table, and the receipt has what that lacks, as a query's poll does.
We had planned to send only the version, and fetch the rules. That adds a call which can fail, and with it a new way for a saved write to be refused. With the rules in the receipt, the coordinator and the relay pass them on with no code of their own.

At first such a write got the 403 of a deleted tenant. A recorded run then found rows after an undo whose writes had been refused for good. It gets a 503 now, which promises nothing, and the retry gets the 403.

## Costs

- Each time that all of control restarts, a cluster that has rules stores the table twice more on every node. One without any stores nothing.
- Heartbeats, polls and shipments carry the history: about 13 bytes for each of at most 16 tenures, and up to 55 more.
- Just after a change, each receipt that is in flight to a node which has yet to hear of it has the changed rules, at about 50 bytes each. That was not measured on a large cluster.
- After a power cut that takes all of control's disks and a member's on most shards, an operator must confirm the rules, besides dismissing the doubts.
- A write that crosses its tenant's midnight or a change of its rule can get one 503.
- A node that is down delays a `reopen`.
- The old guesses stay in `control/v6.go` for one release.
