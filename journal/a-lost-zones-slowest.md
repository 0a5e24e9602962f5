# What held up a lost zone's clients, and its three copies

[The first cut of 408 nodes](fleet-on-many-machines.md#the-lost-zone) missed every target. Its logs, metrics and profiles were read again, for causes that a small change could remove.
Two smaller cases in which `three_copies` came late are here too. [The second cut](fleet-on-many-machines.md#the-lost-zone-again) had all the changes together.

## The stall after the cut

| Found | Change | Its gain by itself |
|---|---|---|
| A query read each shard from its first seat. A large tenant's pieces all come from one shard, and moves keep a seat in its zone. So one zone served all that tenant's reads: two of its six profiled nodes scanned about 150 pages a second, and the others under 15. The cut moved them all to one other zone, whose nodes scanned up to 500, while none in the third zone scanned 30. | Each piece starts from another seat, by where in its tenant it begins. | In a test with 24 pieces on three nodes, each now serves about a third of the reads. A cut moves a third of the readers, where it moved all or none. |
| The active control was in the lost zone. Within six seconds its successor split 33 shards as hot, probably because it lacked the rates that make the mean. About 115 queries of one metric, through many nodes, then waited from one such split until 5.8 s later. | No shard is split while over a tenth of the nodes are silent and still have seats. | Only a planner's test shows it. |
| One machine had lost two thirds of its CPU to its host, and had next to no idle time after the cut. Each write of its shards needed it until their stand-ins came, from 17 s on. | A shard with a slow member gets its stand-in after a fifth of `--stand-in-after`, if the absent member went with its zone. | Only a planner's test shows it. Control found those nodes slow 7 to 13 s after the cut, so it would have saved 4 to 10 s. |

The first row corrects an earlier guess, that reads had become dearer because heads waited for their flush. The profiled survivors had simply not been reading before.

The stall ended at 14 s, before any stand-in was seated. That is also one scrape interval, in which the survivors' routers and links learn the lost zone's series. So the three changes may shorten it and not end it.

**Evicting a node that keeps turning slow was not built.** The worst of them was found slow three times in the minute before the cut, for about a third of the time. Evidence already fades at the rate at which that would just add up.
Six nodes of another machine were slow once, and nine machines lost a core to their hosts, so a stricter rule would have moved hundreds of seats in the calm.

## Three copies after the return

| Found | Change | Its gain by itself |
|---|---|---|
| Followers were sent only the writes of open days. So each late row was in two zones until a keeper had fetched it, and a trickle of them kept `three_copies` false until the seats were back. [An earlier fix](brief-repairs.md#zone-return) had assumed that followers got them. | They are sent every write. | In the simulator, with two late writes a second, three copies came after 12.6 s. Before, they held only once nearly all seats were back. |
| A status that caught a seat on its way back took it for a shortage, though it looks again at any other move. On 408 nodes a hundred seats return each second, so every status would catch one. | It looks again at those too. | With 12 shards and no late rows, one poll of 300 was false, and then none. |

`stemma bench recover zone-return --size 0.1 --pooled --writes 300 --queries 150` has late rows. On four cores of a very busy machine, its heals took 4.7, 5.8, 13.8 and 12.4 s with both changes.
A fifth was stopped by its time limit after 17 s, with a few shards left. One heal of 9ae66cde took 29.5 s, and earlier ones 16 to 45.
What remains is late rows from before the node followed their shard, which still wait for a keeper's next round of questions.

**Status's 7 to 10 s were waiting, not work.** Its checks do not show in any profile. It has two roll calls and a round of reports, and each waits for the slowest of 408 nodes.
No wait was shortened, since a node that is given up on counts as a lost copy. A status that takes 5 s now logs its phases and its slowest node.

## One cut link

With the link between two members cut, each misses the writes that the other coordinates, and fetches them from the third at its next survey. A story shows that this takes at most one `--sync-interval`.
Under load some rows are therefore always on two nodes, and **status is right to deny three copies.** It says them again once the writes pause.

The third member could pass each write on, as an uncounted copy. That was not built. A coordinator cannot tell a cut link from a peer that is overloaded, to which the detour would send the very rows that it had been spared.
Status would also need a new way to count, because the two cannot ask each other. Meanwhile the rows are saved, and a shard that lost its third member would stop, so "not safe yet" is the useful answer.

## CPU for a row

Nothing was changed. The profile of a survivor is flat: the largest single item that grows with the fleet is the search of label files, at 8%. A query of the largest tenant still calls some twenty shards twice each.
Only keys that place a series by its instance would cut that, and they would change every stored key.
