# Small parts share a file

## Problem

A wiped disk of small parts refilled at 8 to 13% of a plain copy's rate. On capped disks, parts of 9 kB wrote 4.6 times their size.
[The stream](heal-stream.md) had already shared the calls, the directory's sync and the index's edit. What was left was the file itself.

## The roofline

A test program wrote 4,096 parts, in batches of 64 on four tasks, to ext4 without a journal. The machine was very busy, so the rates are low and
only compare with each other. Bytes and writes are a `blkio` cgroup's counts, and do not depend on that. Each ran once.

| For each part | 9 kB: a second | CPU, µs | Disk bytes | Disk writes | 130 kB: a second |
|---|---|---|---|---|---|
| Sync and rename each file, 64 at once: as it was | 1,940 | 916 | 21,600 | 4.3 | 1,390 |
| Write all back, sync all, rename all | 2,840 | 517 | 16,300 | 3.0 | 940 |
| The same with no temporary name | 3,290 | 449 | 14,800 | 2.6 | 1,930 |
| One file for the batch | 10,770 | 70 | 9,700 | 0.37 | 5,530 |

No order of calls gets a file below its own data blocks, its inode and a block of the directory, which hashed names scatter. So only fewer files would do.

## Options

| Option | Outcome |
|---|---|
| One larger part for a batch | Not built. A part is one day and one run of keys, and a rebuild's batch spans days and shelves. |
| `syncfs` once for a batch | Not built. It waits for everything that anyone has written, and saves no inode or name. |
| A hard link to one file for each part | Not built. The file system would count the references, but each name still dirties a block, and `cp -r` of a bucket would grow it 64 times. |
| The live parts as a mask in the pack's name | Not built. A listing that races with a rename can miss the file, and its parts would count as lost. |
| The index says where each part lies | Not built. A bucket must be readable without its index. |
| The part's id names its pack and slot, and a byte marks it deleted | Won. The bucket keeps no state, and nothing above it knows of packs but the writer and the handling of a ruined one. |

A pack is never rewritten. A deleted part's bytes are punched out, so a pack with one part left costs that part and a few blocks.

The price is a wider blast: a bad inode or a truncation takes up to 64 parts and 16 MiB, as it would one fetched slice. One bad byte still costs one
block, because the table is stored twice. Opening a packed part costs a failed `open` and a read of 1.7 kB, and a listing reads each pack's table.

## What went wrong

- **Two deletions at once** each saw the other's part as live, and would have left an empty pack. Each now reads the marks again after its sync, and a listing removes what a crash leaves between the two.
- **A mark whose sync failed** stays readable and is never written. A retry therefore writes it again, even if it seems to be there.

## What it gave

`recover parts` at full size took 2.9 s for 2.4 GB, where a10462f took 54 s for 2.6. That is 28% of a plain copy's 3 GB/s, against 8 to 13% with a file for each part.
`cells` went from a quarter of a10462f's time to 15%. Overlapping commits with copying landed before those runs, so they are not the pack's alone.

What is left is not the disk. In a profile at a quarter of the size, the receiver spent a fifth of its CPU writing parts, an eighth on commits, and the rest on offers, plans,
status reports and garbage. Edits of the index are made one at a time.

A second run at full size, on later code, took 17.9 s. The first guess was the write limit, and was wrong. A smaller run's log showed 14 s with no batch at all.
Keepers had begun to doubt a shortage during a backfill until it had lasted 15 s, and a trickle of late rows counts as a backfill. A member with only two other
holders now believes it at once. A story of that took 15.1 s, and takes under 5. The full size has not been run since.

The reference heal took 0.34 s beside a10462f's 0.42 in the first round, and 0.45 twice beside 0.34 in the second, when a plain copy also took 0.23 to 0.25 s beside 0.17. The second had 8 MiB at the
disk in place of 3 (18bb323), and a write p99 of 4.5 and 5.9 times the calm in place of 1.8. That was taken out again, and the result has not been timed.
