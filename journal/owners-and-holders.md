# Everything stored has an owner, and an id has one holder

## Problem

A cluster was known by its name and a node by its id, and both are copied with a settings file. Each of these was reproduced on a10462f:

| Mistake | Result |
|---|---|
| A directory from a cluster that keeps 7 days, started in one that keeps 90 | All replicas deleted 83 days |
| Two clusters on one S3 URL, or two nodes on one network mount | Each adopted and deleted the other's parts |
| Two empty machines with the ids of healthy nodes | The healthy ones exited, and a third of the shards halted |
| A replaced machine boots again | It and its successor evicted each other once a second |
| A mistyped S3 prefix | Every part was taken for lost |

The options below were weighed on paper unless a seed or a test is named.

## When the identity is drawn

| Option | |
|---|---|
| An operator sets it | It would be copied like the name. |
| When control first starts | A control that has lost its data would draw another, and label empty nodes with it before the rebuild. |
| **At `stemma init`** | It is the one moment at which a person says that this is a new cluster. Nodes label their places again when they learn it, before any ack. |

An empty control then has no identity, and must hear anyone. It files testimony by identity and believes the largest group. Believing the
first would let one foreign disk, restarting every second, lock the real nodes out. Only the active control process knows the identity,
so the others forward calls under their caller's; with their own blank one they would have let every stranger in.

For the release's records a random identity was the first thought. A backup from before the upgrade would then draw a second one, and refuse
every node. It is hashed from the generation, which has 20 random bits: two released clusters share an identity once in a million pairs.
Released disks need no such luck, since control already had each one's 63 random bits.

## Where the label is

| Option | |
|---|---|
| In each part's footer | Every part would be rewritten, and an empty bucket says nothing. |
| In the S3 prefix | It moves every object, and does nothing for a directory. |
| One object for each claim, then a listing | Two racing starts cannot both win. But the loser must withdraw, and a crash before that locks both out. |
| **One label, read again before each change** | One small read for each part written or deleted, and none on the path of a write or a query. In a race the later label wins, and the other node stops at its next change. |

Opening a local bucket used to clear unfinished uploads, which may be the owner's. That now waits for the claim.

A flag to confirm a moved bucket was not built. It would stay in the settings for ever, and it proves nothing: the label and a listing
do, and they also catch a copy that is unfinished.

## Who holds an id

| Option | |
|---|---|
| Refuse while control has heartbeats | A replacement at the same address waits up to 5 s. Exempting that address lets in a machine with a copied `--advertise`. A holder that is cut off from control alone is evicted. |
| The newcomer asks the holder | A misconfigured newcomer is the process least likely to reach it. |
| **Control calls the last address, and has the peers call it** | The first answer decides. An honest replacement answers the call itself, so it waits for no timeout, even while a peer is away. |

Heartbeats still count for a start at another address. A displaced disk also waits for `--stand-in-after` of silence, or it would get in at
its successor's first restart. An empty disk does not, since that is how a dead machine is replaced. So an empty machine that keeps trying
does take an id whose holder is down. That costs a refill, and no row.

An empty control knows of no holder, and its rebuild used to treat whatever had registered with it as the latest start. Two copied machines
that retry every second would have used any loss of control to halt shards. A running witness now keeps its id. It costs a replacement
at a new address up to 10 s, if control is lost at the same time.

## Control's own directory

Control processes found etcd from the disk with the highest serial. Another cluster's disk would have replaced the records if it was older in
service, and been overwritten if not. They now compare identities first. With one disk against one and the third empty, nothing tells which is
right, so they wait.

## A forgotten id

Write ids needed nothing: their streams are random, and last one start. Three things did. The old seal must not prove the new disk, so a
reuse skips a start count. A delayed registration must not undo a `forget`, so the start has to ask twice. And a rebuild let any witness's
"forgotten" win, which would have retired the new node; a count of reuses now comes first.

## What the simulator found

With every guard above in place, 3 of the first 200 seeds that drew a foreign disk lost rows. The active control refused the stranger, but a
process that only forwarded the call had no identity, took the stranger's horizon from the envelope, and passed it on. The scripted story
had missed this because its rows were all new. The horizon no longer travels in envelopes, and the story has old rows.

One story changed its end. A twin that a rebuilt control had confirmed used to be evicted by the other machine's next start. It is now
heard, and so stays.
