# Old machines, and a control that forgets

## Problem

Three short answers had been listed as outside the fault model, on the belief that no rule could remove them. Each needs only faults
that the model allows one at a time. A *twin* is a node's old machine, running on after a new one has taken its id.

## Empty nodes before an empty control

The simulator's seed 500281: control lost its data, three empty nodes reached it first, and it formed a second cluster.

| Option | |
|---|---|
| A flag that the operator removes after the first install | Built first (944b398). The default stayed unsafe for anyone who forgot, `stemma up` included. |
| Wait some time for nodes that remember | Any time is too short for some partition. |
| **A one-shot request, `stemma init`** | No command line can repeat it. It names the generation of control's data, so a delayed or retried copy is void once that is lost. |

`stemma up` saves the generation before it asks. A mark written after forming would allow a second cluster if `up` crashed in between,
and a bare mark written before would allow none.

## Two twins that reach only each other

Take two runs. In one, members A and B are cut off from C and from control. In the other, new machines have meanwhile been started for
both. A and B see the same messages in each, and in the first they are promised to serve. So no rule *in the twins* can help.

| Option | |
|---|---|
| A process that notices a stall confirms with control | A twin need not stall: being cut off is enough. A paused virtual machine's clock may not show a stall either. |
| Leases from control | Every shard that lacks one member would stop when control does. |
| **The new side does not write** | Control sees both replacements. Old and new never both save, so the twins' answers stay whole. |

One replacement needs nothing: the new machine merges from both peers, so neither will count with its twin again. Two that overlap were
already a doubt for an operator. The cost is that writes now wait for that operator too. It is paid only if both members have a new
disk and a new address and did not stop cleanly, since nothing else leaves room for a twin.

## Control lost just after a replacement

This was three bugs, each now with a story and a planted bug. The last two were found on paper while fixing the first.

| What went wrong | Rule |
|---|---|
| The rebuilt record kept the old fence, so both machines sat: the twin by control's word, the new one by its peers'. | A rebuild fences every seat. A start stays behind such a record until control gives it the new count. |
| A peer answered the new machine's catch-up, crashed, and testified to the old record along with the twin. | It stores the record first. |
| Two witnesses testified, and only then heard of the lost control's last decision from a peer, and saved writes under it. This needs no twin: the second epoch of a move would do. | A testimony is a promise, as in Paxos. |

Stopping at the rebuild's fence, as at any other, would have restarted each node that heard from a peer before it heard from control.
Dropping all proofs at a rebuild would have refused queries on every shard with a member away.

## Control lost together with two members

The simulator had never drawn this. Seeds that always do found no short answer, but these:

| Finding | Fix |
|---|---|
| A rebuild waited for ever for a destroyed node, and `forget` waited for the rebuild. 5 of 600 ordinary seeds. | `forget` works during a rebuild, and status names the nodes that it has yet to hear. |
| For up to 700 ms after a rebuild, a node refused writes: it stayed behind the new fence until its next try at control. | The fence cuts that pause short. |
| Two rebuilds in a row stopped six of seven nodes, since the second took the first's fence for a replacement. | Only a start's own fence shows a twin. |
| A node that was stopping testified to the records that it had started with. It showed as a false doubt, and could have hidden an epoch. | It testifies to its view. |
| Status said `converged` while control still had a member's mark, so the next lost disk was a false doubt. | A mark keeps a cluster from converging. |

One short answer was found on paper. A joiner and one member save a write, and are lost with control. The other two remember only the
move's first epoch, so the rebuilt record has one lost member and no doubt. A record with fewer than two witnesses is now a doubt itself.
Its story failed at first: the wiped joiner counted as a witness, because it had seen an epoch of the empty control.

## A witness that missed the end

Seed 911418: a node that had left a shard testified, and the reply to its next heartbeat was lost. Bound by its testimony, it routed by the
old record and refused writes, while status, which judged only members, said `converged`. Status now waits for every running witness.

The wait itself remains, at up to 7 s for each lost reply. Waking the heartbeat at each testimony did not help. Letting a lookup end it was
not built: a lookup does not report the epochs that the node has seen, as a heartbeat does.

## Two rebuilds from one testimony

They give out the same epochs and the same counts. If the first seats a node's new machine, which alone hears of it, and the second seats the
twin, each passes the other's fence. Control would stop the stale one, and that was thought to be enough. A story in which it cannot
reach control gave a short answer at the first seed.

| Option | |
|---|---|
| A random offset in the rebuild's epoch | The lost rebuild may then have the higher one, and outrank at a third rebuild records that were acted on. |
| Witnesses promise an epoch first, as in Paxos | One more round, and a node that has not registered may not write to its disk. |
| A random tag in the fence | A stale start that already has its record adopts nothing, and so meets no fence. |
| **Each message carries the generation, and rivals refuse each other** | A later rebuild is a million epochs on, so two generations closer than that knew nothing of each other. It costs up to ten bytes a message. |
