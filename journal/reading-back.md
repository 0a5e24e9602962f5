# A copy is read before another is deleted

Up to 0.8.0 a holder deleted its copy once the three owners' indexes listed the rows. An index says what was written, which may be months ago.
So [a node that returned with rot](bugs/returning-node-with-rot-deletes-last-copy.md), or [without its bucket](bugs/returning-keeper-without-bucket-deletes-copies.md), had a good copy deleted for a bad one.

## Every path that deletes rows

| Path | What goes | The evidence that it needs |
|---|---|---|
| `keep.releaser.drop`, by `Store.Drop` | A closed day, on a member or a former keeper. That covers hand-overs, moves, drains, returns and spares | All three keepers list the writes at one version, in the last six seconds, and have read them back at that version. Control has let the node go, and the copy is not its zone's last |
| `repair.Repairer.release`, by `Store.Release` | The open days, on a former member or a stand-in | The same of three proven members at one epoch. Each step asks again if the answer is over six seconds old, which it did not before |
| `Store.dropCovered` | A part whose writes a fetch or a flush has also put in other parts | Those were written in the last minute, or have just been read back. It used to trust the index |
| `Store.Sweep` | A quarantined file | This node has read back all its writes from other parts or the log, and the owners list them. It used to trust the index |
| `Store.adopt` | An unlisted file that listed parts cover | Those have been read back since the listing. It used to [trust the index](bugs/start-deletes-inputs-of-a-bad-merge.md) |
| `Rewriting.Commit` | The inputs of a merge or a split | It has read them with their checksums, and the outputs are durable |
| `bucket.Unpack` | A pack, once its parts have files of their own | The bytes that it copies [pass their checksums](bugs/unpacking-copies-a-misread.md), or nobody needs the bad ones |
| Retiring a log segment | Rows that were flushed | The parts have just been written and synced |
| `Store.DropUnread` | A file whose contents nobody knows | It still cannot be read, and a census shows three copies of every row. The owners have read back all the cluster's writes of its day, or for a pack of every day. It used to [trust their indexes](bugs/unread-file-goes-on-a-census.md) |
| `Store.Heed` | A kept log segment | The node holds every write that its partners know, and has read the segment once more. After a fault, every other shard must have three copies too, which still rests on indexes |
| `Store.Expire`, and the eraser | Rows past their retention, or deleted | The [purge line](hide-then-purge.md). No other copy is relied on |

`Store.Disown` forgets writes that nobody holds, and a report of recovered rows ends an accepted loss. Neither deletes a byte.

## What counts as having read

| Option | Why not |
|---|---|
| Confirm nothing until a start has scrubbed | A frozen node has no start. The scrub would also hold up the hand-over of every other shelf for hours |
| A time on each file, and a greatest age | A frozen node can lose its files within any age that a 5 TB reading can meet |
| Only the returning owner reads | The successor's copy may be the only good one of four. It would go although the two that stayed had rotted |
| Count a file that was just fetched as read | It saves a third of the reading in a move, but needs a time on each file, and trusts a disk that has not been read |
| Flush, and read only parts | A zone's return would flush two thirds of the fleet. So the log is read for open days, and only late rows are flushed, since those would have it read all day |
| **All three read, when a holder asks** | Chosen. The holder keeps no state, and the store needs none |

An owner keeps a reading for one version of the shelf or shard, and for as long as some holder asks about it each minute. So the three members of a closing day share one reading.
Damage that comes after the reading is not found, and could as well have come after the deletion.

The reading has the scrub's weight at the disk, 2 against a repair's 48. Each of its steps also waits up to ten seconds while the node fetches or supplies a repair.
Nothing that `three_copies` depends on waits for it.

An owner that still runs 0.8.0 has no such method, and is believed. Keeping the copies instead would fill the members' disks for as long as a canary lasts.

## What it costs

Six nodes ran on four shared cores with their data in memory, and with 60 MB of history and 10 MB of today in each zone. One was killed, rebuilt, and started again.
The waits were cut to 3 s for a stand-in and 5 s for a rebuild. The two builds took turns, three times each. The node's share differed between runs, from 21 to 72 MB.

| | 0.8.0 | With reading back |
|---|---|---|
| From the kill to `three_copies`, with the node's megabytes | 6.0 s (22), 6.8 s (37), 7.7 s (52) | 6.8 s (21), 5.9 s (37), 16.1 s (72) |
| From the return to ready | 0.06 s each time | 0.06, 0.11 and 0.11 s |
| From the return until the last extra copy is gone | 7.8, 9.8 and 9.8 s | 9.3, 9.8 and 10.3 s |
| Bytes that the returned node read, over its own bytes | 2.3 to 2.5 | 3.8 to 4.7 |
| Bytes that the five others read | 168 to 181 MB | 244 to 342 MB |

The bytes are all that the processes read, from sockets too. The rebuild deletes nothing, so it reads nothing back. Its one slow run had the largest node, and was not traced.
With the default waits, an extra copy that had first to mend a rotten one went 48 s after the return, against 18 s in 0.8.0.

Nothing was measured at size. By arithmetic, a node of 5 TB that reads 200 MB/s keeps its successors' copies for seven hours, in which the other two zones read 5 TB each.

## What went wrong

- The first version let a former keeper leave the record once its rows were listed, as before. Leaving raises the version, and so threw the reading away.
- A reading that had failed was queued again without waking the reader, so nothing was deleted after an outage of S3. The new seeds found that at once.
- Only the holder that began a reading waited for it. The other two members of a closing day then kept their copies for another round.
- Control weighed a shelf by its three largest copies. A successor's lingering copy, which is not yet merged, then made the returned node's shelves seem larger, and they were moved for balance. Now only the keepers' copies count once they lack nothing.
- Covered parts were first dropped only for parts of the same fetch. A heal in many small cycles then left the old part in place.
- Reading back is a second confirmation, and takes time. Five planted bugs in the first confirmation were no longer caught, and now switch it off too.
