# Hide, then purge, on the word of most machines

**Problem.** At a10462f the horizon was the median of the *processes'* clocks less the retention. It only advanced, rode on every
message, and nodes deleted at once what lay before it. Each of these was reproduced, and the first four deleted rows on every replica:

| Accident | Why it worked |
|---|---|
| A machine with control and a node boots a year ahead | Two processes were two clocks, and the unheard did not count |
| All clocks are a year ahead for ten seconds | Nothing bounded the speed |
| A bit flips in one node's horizon | Every receiver took the higher value, and frames had no checksum |
| `--retention 3m`, meant as months | Nothing came between the flag and the unlink |
| A node with a slow clock waits for control | It judged rows by its own clock, and a 400 makes Prometheus drop them |
| Control's clock is slow during a rebuild | Its clock was the only one heard, and dated the doubt |

The common root is that one number meant three things: what time it is, what clients may see, and what may be destroyed. They need
different evidence, so there are now a cluster's time, a committed time with its horizon, and a purge line ([manual](../docs/deletion.md)).

## Options

Only the chosen ones were built. The others were rejected by the case beside them.

| Question | Option | Fails when |
|---|---|---|
| Who votes | Every process, as before | Control shares a machine with a node |
| | Machines by the kernel's boot id | It is unknown for a node that is down after a rebuild, and a majority needs the count of the silent. It would see containers that share a host, which the address does not |
| | **Nodes, grouped by advertised host; the silent count against** | Most pods run on one host. The pace and the hidden day still hold |
| Age from | The newest row, as Prometheus does with blocks | Senders share the wrong time server; or writes stop, and nothing expires |
| | **A committed time, at most twice as fast as a monotonic clock** | Only by being late: a stop of a week takes a week to make up |
| Limit on new rows | The committed time | After a weekend's stop it refuses current rows for a weekend |
| | **The majority's time, with a jump on probation for a minute** | All machines boot ahead: rows with such times are taken, so doubts must reach that far (`Latest`) |
| The hidden day | A day of committed time | Wrong clocks halve it, and a shortening needs a second rule |
| | One pending line with one timer | The horizon moves daily too, so a day waits between 24 and 48 hours |
| | **A countdown for each run of hidden days** | |
| Spreading the lines | On every message, with a checksum | A flip in memory comes before the checksum |
| | **In control's replies; a change ends a heartbeat's wait** | A node that is cut off from control expires nothing |
| Dating a doubt with no agreed time | The latest clock heard | All that were heard are one slow machine; or one is a year ahead, and so is the doubt |
| | **No end, narrowed once the time is known** | It costs one more epoch |

## What each part gains by itself

| Part | Alone, it |
|---|---|
| Votes by machine | Stops the shared machine, and nothing else |
| The pace | Turns a year's error for *t* seconds into *t* seconds, whoever voted |
| The hidden day | Is the only defence against a wrong flag, and gives an operator a day against any other cause |
| No gossip | Keeps a damaged value on its node, where the next heartbeat overwrites it |
| A purge line that moves only to end something | Lets a young cluster lengthen its retention and backfill |
| Frame checksums | Catch every single flipped bit (`TestEveryFlippedBitIsNoticed`). |

Writing and reading a frame of 1 MiB in memory (`BenchmarkFrame`, three alternating runs on a busy machine, so only the ratios count):

| Checksum | µs |
|---|---|
| None | 157 to 180 |
| CRC-32C | 499 to 573 |
| **XXH3** | 244 to 310 |

## Wrong guesses

- That CRC-32C, being an instruction, would be the cheapest checksum. XXH3 costs a third as much.
- That a node can always take control's time. A reply that waits in the socket of a paused node is as old as the pause, and after
  ten minutes that gives `too_new`. A node now puts a large step on probation too.
- That the pace can be applied at each commit. Commits are up to 10 s apart, so the seconds before a jump counted twice: in a simulated
  storm, clocks that were ahead for 1.3 s hid a day 2.1 s early. The pace is now applied in every round, and a jump counts from the next.
- That the horizon can follow the committed time alone. A cluster formed a year ahead would then refuse current rows for nine months
  after its clocks were put right. It follows the earlier of the two times.
- That a rebuild should take the highest purge line that any node remembers. That is the flipped bit again. It is capped by the median
  horizon, and a node's own line can only stop the horizon from going back.

## A purge that control forgets

Committing the line was not enough. Control could lose its data and be rebuilt without the one node that had heard the line. A longer
retention then reopened a day which that node had deleted. The node acknowledged writes to it without storing them, and in the stories the
cluster had not converged ten minutes later. The median has the same effect if one of two witnesses has been away since before the day was hidden.

| Option | |
|---|---|
| The node refuses writes behind its own line | Built. Alone it ends the loss, since a saved write is then on two members that keep it. The cluster still never converges. |
| Control adopts the line when the node returns | It would hide the rows that the other two have saved meanwhile. |
| No longer retention until every node has been heard | One dead node would then stop an operator from undoing a shortening. |
| The node takes its line back, and repairs | The index, the mirror and replay all rely on a line that only advances. |
| **Control gives notice, and purges once witnesses have stored it** | Built. A rebuild hears two voters of each shard, so it meets one of any two. |

Two details each have a story. A notice carries control's generation: otherwise one that a single node heard, and a rebuild rightly ignored, would
hide saved rows at the rebuild after. And a full disk cannot store a notice, so there memory counts, or nothing would ever free the disk.

## A horizon that only control could tell

"Nodes take it from control alone" is right for hiding, and wrong for showing. A node cut off from control kept its horizon through a longer
retention, and left rows that others had saved out of whole answers. It now asks its peers, and believes only a horizon that shows more.
Putting the horizon in each answer to a poll would not do: a query that lies wholly before the horizon polls nobody.

## What remains

Between control's commit of a longer retention and a node's hearing of it, that node still hides the reopened days. That is a heartbeat's reply,
or about ten seconds for a node that is cut off from control.

## Every place that deletes

This is the list to check when a change might delete a row too early. Paths are under `internal/`. A file leaves the index first. `storage/store/janitor.go` then deletes it,
once no reader uses it, and only while the bucket's label names this start.

| What goes | Shrinks known | Evidence | In |
|---|---|---|---|
| A day's parts, claims and holes | Yes | Control's committed purge line has passed the day. | `node/repair/tidy.go`, `Store.Expire` |
| A doubt or an accepted loss | | The same | `control/retention.go` |
| One tenant's rows before a time, from a part | | Control has committed that time as purged, after enough nodes had stored that it would. The part is rewritten without them, and is then an input as below. | `control/tenantlines.go`, `node/eraser.go`, `storage/compact/erase.go` |
| A former holder's copy | Yes | Three proven members each hold all of it, [readable here or not](../docs/store.md#what-a-node-does-not-delete), at one epoch (rule 11), and it is not [the last in its zone](../docs/repair.md#the-last-copy-in-a-zone). | `node/repair/release.go`, `Store.Release` |
| A closed day's rows, on a node that does not keep them | | All three keepers have just confirmed them (rule H5). | `node/keep/release.go`, `Store.Drop` |
| A write that was never saved | Yes | No holder has its rows, and its coordinator has abandoned it or two other proven members do not know it (rule 12). | `tidy.go`, `Store.Disown` |
| The inputs of a merge or a split | | The outputs are durable, and the index records the claim. | `storage/store/rewrite.go` |
| A part that a fetch has made redundant | | Other intact parts on this node cover it. | `storage/store/job.go` |
| A quarantined part | | This node holds its writes again, and the other owners were seen to hold them. | `Store.Sweep` |
| A segment, part or pack [of unknown contents](../docs/store.md#what-a-node-does-not-delete) | | Status has three copies of every row, no accepted loss can be of its rows, for a part or pack the owners have [read back](reading-back.md) all that it may have, and one more attempt to read it has failed. | `node/unread.go`, `Store.DropUnread` |
| The outputs of a flush, merge or fetch that failed | | The index never listed them. | `storage/store/job.go` |
| A part that the index does not list | | Its day is purged, or the index records that it was being deleted, or intact listed parts cover it. At a start the index may be old, so the last holds only for a file that the index itself removed. Any other is adopted. | `storage/store/reconcile.go` |
| A [pack](../docs/formats/pack.md) | | Its last part is deleted. On S3 its first is, and the others have objects of their own. | `storage/bucket` |
| A log segment | | The index records that all its writes are in parts, none of those is lost here, and it has been kept for `--keep-log`. A start on a full disk does not wait for that time, nor does a log with purged rows. | `storage/store/segments.go`, `refill.go` |
| The torn end of a log or an index | | It follows the last whole record, or its write failed. | `storage/wal/writer.go` |
| An old index file | | A checkpoint is synced before it is renamed over it. | `storage/store/index` |
| A label file | | It is damaged or replaced, has labels of purged rows, or the node has none of its rows. Nothing depends on it. | `storage/labelindex` |
| Temporary files, empty log segments and spooled uploads | | They never got their final name, or a first record. | `storage/bucket`, `storage/wal`, `storage/store/open.go` |
| The mirror in tmpfs | | It could not be updated, or `stemma up` is stopping. The next start is then unproven. | `storage/sealfile`, `launch` |
| A control process's earlier copy of the records | | Its new etcd member has the records, durably. | `control/etcd/disk.go` |

The purge line moves only after most shards have two members that have stored control's *notice* of it. A control that is rebuilt from the nodes therefore cannot reopen a purged day.
