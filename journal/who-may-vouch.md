# Who may vouch

## Problem

A restarted node cannot tell from its disk whether that disk is old. If it votes or answers on an old one, a query that asks it
and one lagging peer comes out short, and nobody notices. The rules are in [the manual](../docs/replication.md).

## Drafts that failed before any code

From the design study, found with `internal/lab/model` or on paper.

| Draft | What broke it | Result |
|---|---|---|
| Any two acks save a write | Both remote replicas ack, one loses its disk and catches up from the other before that one commits, and the coordinator never commits. Ten steps. | Rule 4 |
| A catch-up voids that peer's earlier acks | An ack still on the wire escapes. | Rule 5 |
| A clean stop leaves a digest | It was left by a node that was not yet proven, or outlived a later start. | The start count, and the list of proven shards |
| Having a seal exempts a node from doubt; proof is read from the data disk | Each gives a short answer. | Rule 7 |
| Every start needs both peers | One quiet peer and one crash refuse a shard for hours. | Seals and stand-ins |

The study's model found no short answer in 5.2 M states (3 epochs, 2 restarts), 34.6 M (5, 1), 60.3 M (4, 2) and 5.2 M (2, 4).

## What building it changed

| Finding | How | Change |
|---|---|---|
| A new epoch does not fence a frozen twin. The twin's next write is rejected *with the newer record*; it adopts that, is still proven in its own eyes, and saves writes with one peer that its successor never sees. | On paper, while writing the coordinator. | Each seat names the lowest start that may sit (`Member.Fence`). A start that reads a higher one stops. |
| "Leaving a shard ends proof" needs the node to see that it left, and a seal can be older than that. | On paper. | A proof names the stay it belongs to (`Member.Since`). It lapses by itself, so the mirror's list of proofs may lag and needs no fsync ordering. |
| A joiner whose compare-and-swap succeeded may lose the reply. | On paper. | It records the proof first, for the stay that would begin at the move's epoch. The proof means nothing until a record agrees. |
| A former holder can be deleting its copy when it is moved back. It would inherit known, finish deleting, and be proven with nothing. | On paper. | A release raises a flag and then checks the epoch; a joiner inherits only with the flag down, and compares against no digest of its own. |
| `forget` can only record a doubt for members that are unproven at that moment, and one may restart just after. | On paper. | The waiting member asks to be excused, and control records the doubt in the same transaction. |
| That member never asked: merging from its last live peer changed no proof, so nothing woke the task that proposes. | The simulator. | Wake it. |
| Control rebuilt from the nodes could go back to a move's first epoch although writes were saved at its second. | On paper. | Acks and moves wait until the node's records are on its disk, in parallel with the log's fsync. |
| Two members at swapped addresses could answer twice for one question. | On paper. | Every message names the node it is for. |

## A false hole after one bad disk

The history checker found it on real processes (`stemma bench history --seed 9118 --nodes 7 --tls --duration 150s --rate 6000`; one
run in about twenty). No saved row was missing, but seven holes refused queries until accepted. A cut-off node had committed writes
alone, a restarted peer inherited their ids, and the only copy was then damaged. A write left known only if two members denied it,
and here two knew it. Seven stories in `internal/lab/sim/unsaved_test.go` reach such a hole by different ways; all failed before rule 12.

| Option | Verdict |
|---|---|
| A member remembers which writes it only inherited, and denies those if its own disk showed no loss | Rejected on paper. It closes every case, but a rollback too slight to notice, beside one bad disk, would then drop a saved write in silence. Today that is a hole. |
| A cut-off node refuses to coordinate | Not enough: it takes 3 s to notice the cut. |
| The coordinator leaves what it has given up on out of a catch-up | Not enough: a write can be inherited while it is still in flight. |
| The coordinator also testifies, from its index and its seal | Chosen. "Never reported saved" stays true for good, so an old disk can only know less, and the record needs no ordering against anything. |
| The seal also has the highest write reported in each stream | Chosen. A cut-off node always has writes in flight, so without it every crash during a cut left some. It costs one append to tmpfs before each acknowledgement. |
| The same on the disk, for a start with no seal | Rejected: a second fsync before each acknowledgement. This is the exception that the guarantees state. |

A late ack cannot save an abandoned write, since a write is abandoned only when its last call has ended. The set grows by one run for
each spell of failures in a stream, as the peers' known does, and by one for each stream that a sealed start inherits.

The stories also showed that status called a write a hole while its coordinator was still sending it. It no longer does.

## Rule 5 is always paid

Only a catch-up needs the wait for writes already sent. Every survey does it anyway, since it costs at most one group commit,
and one message then serves proof, wants, holes, disowning and release with no case in which the wait is missing.

## Cost

In the 300 M-row heal, a killed node with a seal registered about 35 ms after its process was started and kept all 24 proofs.
The planted bugs for each rule are in [the simulator's journal](simulator.md).

## Adopting data from before identities

Control derives the identity from its records, so that an older backup of them gets the same one. It adopts a directory only if the directory's random disk id is the one that it has for that node,
or if a rebuild has lost that id and the node's address matches. A bucket is adopted by a disk that lists one of its parts or lists none, or by an empty disk that joins a cluster which has formed.
