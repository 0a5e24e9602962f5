# No reading of a log is a reason to delete it

## The problem

Independent tests of 0.8.0 lost saved rows in five ways, and the manual admitted two more. In each, one look at a file decided that its bytes were worthless:
[a zeroed end](bugs/misread-log-end-is-given-up.md), [an old length](bugs/index-tail-cuts-adopted-log.md), [a missing name](bugs/returned-log-is-deleted.md),
[a power cut](bugs/misread-tail-after-power-cut.md), [a purge](bugs/purge-takes-a-misread-log.md), and salvage, which [skipped](bugs/salvage-skips-unread-log.md) or [outran](bugs/salvage-outruns-the-kept-log.md) a reading.
Four places truncated or deleted segments, and a rescan could clear the two flags that protected one. The simulator saw none of it, since its disks gave errors and rot but no passing lies.

## The decision

Package `kept` has one mark for a segment, and the only function that deletes one. A reading can raise the mark, and only a verdict of the cluster lowers it. No start truncates a segment.

| Question | Chosen | What lost |
|---|---|---|
| How to know a segment's true end | Never claim to. | Storing each length in the index fails when the index loses its own end, and for the segment that was being written. |
| What a power cut costs | The mark is *quiet*: no warning, no hurried flush, no bar on shipping. It turns *loud* at a fault, a hole or a new loss. | One level for all had been [tried before](bugs/misread-log-tail-is-cut.md), and warned after every reboot. |
| How to read a quiet segment again | Read only the bytes past its last write, about 1 MiB, and scan it all only if they have changed. | Full scans would read up to 4 GiB a minute on every node of a site. |
| When to ask for the verdict | When the segment would otherwise be deleted. | A verdict just after the start gives a misreading no time to pass, and nobody may know of the write. |
| Whom to ask | The node's partners, for the keys of the records that its last process had stored. A census covers any other keys, and [all of them after a fault](bugs/log-of-a-gained-shard-is-given-up.md). | A census from every node costs the square of the fleet, and three copies everywhere are rare among hundreds of nodes. |
| What a full disk needs | Only that some holder has each row. | Three copies would wait for the very room that the log takes. |
| Which accepted losses keep a segment | Those that the node had not stored when it began to keep it. | With all of them, one old loss would keep every later reboot's log, and stop every purge. |
| Which keep a quiet one | Only those of writes that the node has never had, and only until it has once lacked nothing. | With any later loss, [an intact log held up purges](bugs/intact-log-keeps-a-deleted-tenant.md). |
| A purge of a segment that such a loss keeps | It waits, and the operator may delete the file. | Erasing in place cannot work, since nobody can say whose rows the bad bytes are, and they need the labels in the good ones. |

The marks use the index's two old lists of numbers, so 0.8.0 keeps what it would have kept itself. It drops the new key with the keys and the earlier losses, which only makes the next verdict stricter.

## What stays

- If no node knows of a write, no hole shows it. Its segment then goes after the flush and `--keep-log`, and a misreading that lasts for all that time is the same as a rollback.
- A start on a full disk, with its reserve used up, deletes flushed segments to make room. It now does so only if every write of a lost part has been found in another one.
- A torn tail stays in its file, so a search for purged rows counts such a segment as unsearched.

## Wrong guesses

- A seal at first spared a start from keeping anything. But it shows only which writes the node knew, and [the index may know them too](bugs/misread-tail-that-the-index-knows.md).
- A segment with a fault was still spared after its verdict, since the node remembers a lost part for as long as the loss stands. A verdict now ends that too.
- A start writes the records past the last sync point back, from a second reading that nothing checked. That reading is now verified.
