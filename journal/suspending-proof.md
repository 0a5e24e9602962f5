# Missing evidence suspends proof

Control decided three things for good on evidence that had yet to come. A start that had not heard its witnesses was trusted after a timer. A node that a rebuild had not heard stayed in doubt.
A start whose record could not be compared was refused in every shard. Now each suspends only what depends on the evidence, and ends when that comes.

## Witnesses that are away

Two members that were rolled back together prove each other, and only a witness can show that their disks are old. 0.8.0 waited 15 or 60 s for witnesses, and then [answered short](bugs/slight-rollbacks-go-unnoticed.md) until one returned.

| Option | Verdict |
|---|---|
| Wait for the witnesses without a limit | The node would take no writes, and serve none of its other shards |
| Record a doubt, and remove it when they answer | The first proposal. Every power cut would show doubts that an operator could accept or narrow. A start would also have to change its records, which it may not while a partner is away (rule 15), so two of three nodes could not come back |
| A flag on the member's seat | The same change of a record |
| An unwitnessed start takes proof only from proven partners | Built |

The rule is one-sided, so no message between peers changes, and no record does. A lone reboot costs nothing, because its partners are proven. Beside a partner that has heard its witnesses, that one is proven first.
Only two unwitnessed members wait, and they take writes meanwhile. Control already kept the open question, and now tells the node while it holds. The node gives it back in a rebuild, so the loss of control's data no longer ends it.

The model `starts` checks every read in a new scenario of 1.4 million states, and gives a short answer without the rule. The timers are gone from cluster version 9, so a site that boots takes writes up to a minute sooner.

### What no design can notice

Suspending a start for any one unheard witness would be simpler, and was the first plan. But a zone may be lost for days, with stand-ins in its seats. A power cut must then heal with no operator, and every start has unheard witnesses.

Now let that zone have been the only one whose witnesses ran, while control was down and two members saved a write. Put their disks back, cut the power, and start all but that zone.
Every byte that can be read is the same in both histories, so a design that heals the first answers short in the second. A start is therefore unwitnessed only while its unheard witnesses are in several zones.

For that to be rare, a count must be in several zones. Witnesses were the partners whose ids came next, and all three could share one. `quorum.Witnesses` now takes them from the whole roster, a zone and a machine at a time.

**Cost.** Two nodes in different zones that die in a power cut, or before they are replaced, hold up its recovery in the shards with two members that both witness. In a cluster of up to nine nodes that is every shard. Forgetting either ends it.
At first that held for [nodes that were replaced long before](bugs/power-cut-waits-for-dead-nodes.md) too. Control now relieves those as witnesses.

## The whole roster on every disk

A disk named only the nodes that shared a shard with it, and a keeper has none. So a [rebuild did not know of keepers](bugs/keepers-have-no-peers.md), and keepers knew of nobody.
The roster could have had a key of its own in the index, written only when it changes. It is in the stored testimony instead, which needs no new format, and which 0.8.0 reads too.
That adds about 100 bytes for each node of the cluster to every change of a node's records. It was not measured in a large fleet.

## A mark with an alibi

A rebuild trusts a running witness if the tenure that admitted it also led to what the other witnesses know. It marked an absent node without that test, for good.
The mark now lists the tenures that pass the test, and heartbeats name the one that admitted their start. The verdict is thus the same whenever the node answers.

Naming the process that the restored copy knew would not do, since that copy may itself be of an old control. A doubt in which a member is known to have lost data stays, because the mark may have stood in for that of rule 14.

## A postponed change

A marked member beside a displaced partner renews their doubt at each start. That waited for all three members, and with it [the whole node](bugs/start-waits-for-an-absent-node.md).
The node now starts, and in such a shard neither earns nor gives proof until the change is made. To the protocol it is still down there, which the models already cover.

A start whose own disk shows a loss still waits. An old control would give it a count of starts that the node has had before, and its partners' fences would then stop it.
