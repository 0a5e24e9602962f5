# Disks that cannot be read, rot, or are full

## The problem

Three faults of real disks were reproduced on six nodes, and none was ever healed.

- Only `EIO` and `ENOENT` counted as damage. ext4 and XFS say `EBADMSG` and `EUCLEAN`, so such a copy counted as healthy. One bad inode
  failed the listing of the bucket, and so the start.
- The scrub read through the page cache, once a week, and began again after a restart.
- A start must write one edit. With every disk full none started, so nothing could expire.

## Which errors are damage

A longer list of bad errors would repeat the mistake with the next file system. The list is now of the harmless ones: descriptors,
memory, interrupts and room. Any other error *of the kernel* is damage once it has lasted 0.6 s, and a part that can be read again is taken back.
S3's errors are not the kernel's, so an outage cannot count. Its one lasting refusal of a single object, an archived one, does.

A lack of permission is damage for a part, and stops the start for the log or the index. Calling that damage would make every node that
was started as the wrong user forgetful, and two such nodes are a doubt.

Waiting 0.6 s for each block would take 35 minutes for one part of 3,500. Only the first bad block of a file now gets the pauses.

## The scrub

| Reading the disk itself | |
|---|---|
| Drop the file's pages, then read | Not built. It evicts the parts that queries use, once a day, and read-ahead fills the cache again. |
| `O_DIRECT` | Chosen. The cache is neither read nor changed. |

That left the opposite case open: a bad page above a sound file. Readers failed on it and quarantined the part, and the scrub gave the part back.
`TestEverythingAtOnceOnGoroutines` failed 10 runs of 30, since a bit that it flips in a file not yet synced reaches only the simulated cache.
The suspects were paged footers, batched installs and mending in place, and all were innocent: in each of 12 failures examined, the file's cache and platter differed.

| A bad page above a sound file | |
|---|---|
| Make the simulated flip reach the platter too | Not built. The test would pass, and bad memory would still condemn sound parts. |
| The scrub reads the cache as well | Not built. It costs a second read, and readers fail until the scrub comes round. |
| On a bad checksum, evict the file's pages and read once more | Chosen. It costs nothing until a checksum fails. No failure in 290 runs, 50 of them with the race detector. |

| Order | |
|---|---|
| By day and age, at stored bytes ÷ interval | Not built. Merges and expiry change both the order and the total under the position. |
| By file id, like the hand of a clock | Chosen. Ids are random, so the reads are even, and the position is one of 256 steps. |

A simulated store with 200 rotten parts and a crash every hour found them all within 27 hours, after a mean of 12 ± 2
(`TestTheScrubIsEvenAndOutlivesRestarts`). The default of a day is 55 MiB/s on 5 TB. That is a large share of a 150 MiB/s disk, 37%, and
is why it runs in the [lowest class](../docs/background.md) of work. S3 keeps the week: it checks its own disks, and a daily pass is five million requests a node.

Two runs of `stemma bench recover scrub --size 0.3 --calm 12s`, each of three rounds, on a machine that other work kept busy:

| | Read, of 55 MiB/s asked | Mean time to find rot on 5 TB | Write p99 over none: median, worst | Query p99 |
|---|---|---|---|---|
| First | 49 MiB/s | 13.5 h | 0.47, 0.85 | 0.78, 0.82 |
| Second | 34 MiB/s | 19.8 h | 0.81, 0.96 | 0.84, 1.23 |

The times are worked out from the rates. Ratios below 1 mean that the noise is larger than the scrub's cost. The scrub falls short of its rate, probably because it gives
way to requests; that was not traced. With 150 MB stored a turn lasts 3 s, so the checks at its end also weigh far more than on a full node.

## The reserve

A threshold of free bytes holds only against the node itself. A file holds against any program, so both are used: the threshold for
background work, and the file for the index and for flushes.

- Giving up the whole file at the first `ENOSPC` lets whoever filled the disk take that too. It is halved instead, and only for work that frees room or starts the node.
- A fixed size is wrong at both ends: 400 test nodes share one disk, and a real log can be gigabytes. It follows the index and the unflushed log.
  Commits stop when it cannot grow, so a node never logs more than it can flush.
- The first version did not sync the file. The simulator's power cut dropped it, the disk was filled, and the node never started.

Two more were fixed later: an [index or label with a corrupt inode](bugs/corrupt-inode-of-the-index.md), and the [reserve of a bucket's own disk](bugs/bucket-disk-no-reserve.md).
