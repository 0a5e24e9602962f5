# Copying at the disk's speed

## Problem

[Heal time](heal-time.md) stopped at 0.57 s for 300 M rows, where a plain copy takes 0.18 s. Writes took 3 to 12 times as long
meanwhile. A temporary trace of each step, in all three nodes, gave this timeline for one heal on a busy 32-core machine:

| ms | |
|---|---|
| 0–34 | The process starts, and packages are initialised |
| 34–45 | The flag parser builds every command |
| 45–88 | The store opens, the node registers and surveys. 30 ms of it was one slow `Begin`, usually 2 ms |
| 88–129 | Offers are decoded, 16 ms, and planned, 25 ms |
| 129–644 | 146 slices of up to 4 MiB. Each took 25 ms: 1 to read, 9 to sync the file and its directory, 2 for the index |
| 129–404 | Beside them, one source flushes, and its output is copied |

The three nodes then used about 3 CPU-seconds in half a second on their eight cores: 0.85 for the copy, 0.6 for the flush and 0.6
for the returning node's replay of its own log. That two cores were busy, as the earlier page says, was true of that node alone.

## How to write

A small program wrote 450 MB while another thread overwrote and synced 30 KB every 3 ms, like a log. The machine was idle, with
ext4 on a virtual disk. Ranges are over six runs.

| | Time, ms | The log's slowest sync, ms |
|---|---|---|
| Four files and one fsync each: the plain copy | 155–221 | 71–177 |
| Eight writers of 4 MiB files, starting write-back for each MiB: as before | 218–272 | 11–13 |
| Four writers of 16 MiB files, the same | 171–224 | 23–27 |
| Those, with at most 1 MiB at the disk | 334–369 | 1.4–1.8 |
| At most 2 MiB | 248–282 | 2.3–3.0 |
| At most 4 MiB | 230–286 | 2.5–5.0 |
| Direct I/O, at most 2 MiB | 223–291 | 2.6–8.0 |
| The same, with `fallocate` | 215–287 | 2.2–5.5 |
| The same, from huge pages | 187–210 | 2.5–3.3 |

The disk is one queue, and a sync waits for whatever is in it. Larger files alone would have doubled the log's wait. So a node
has at most 3 MiB of parts at the disk, whoever writes them. That gives up a fifth of the speed, and it sets the floor: about 0.25 s.

## Steps

| Change | Result |
|---|---|
| At most 3 MiB in flight (`cdb5682`) | Above |
| Slices of 16 MiB stream in 1 MiB calls, and one that breaks off keeps what came (`dc561b1`) | 44 parts for 146, and a third as many fsyncs |
| Block lists are packed by hand (`0765488`), and planning does not copy them | 41 ms to 12 |
| A node builds only its own flags (`aa01780`) | Start to a refused flag: 54 ms to 35 |
| etcd's metrics are not registered (`b9751fa`) | 34 ms to 21 |
| A cycle may fetch 4 GiB, for 10 s (`e15a7d5`) | A quarter as many plans in a long heal; not timed alone |
| A long TLS write's records go to the kernel together (`ecc85fc`) | CPU for 4 MiB: 7.6–8.0 ms to 3.8–4.4; without TLS, 2.0–2.8 |
| Replay gives way to repair | Below |
| Two slices at once for each source, not eight in all | Below |

The last two were chosen on the idle machine. Each run healed five times, by putting the node's old disk back, with another setting
each time. Later heals had less to fetch and fewer merges left over, which favours the rows marked *.

| Setting | Heal, ms | Slowest write at the node, ms |
|---|---|---|
| The first seven steps | 416, 435, 437, 452, 512, 773 | 19–44 |
| Direct I/O | 344, 348, 359 | 14–26 |
| 6 MiB in flight* | 350, 383, 388 | 14–22 |
| Four slices at once, and their pages dropped once written* | 320, 353, 372 | 8–19 |
| Replay put off | 339, 344, 383 | 12–33 |
| That, and the collector nearly off | 315, 322, 378 | 12–17 |
| That, and a flush on two cores, not four* | 339, 401, 479 | 10–25 |
| That, and direct I/O with 2 MiB in flight, as the run's first heal | 370, 378, 497 | 9–44 |
| That, and direct I/O with four slices at once* | 267, 314, 321 | 7–10 |

A copy into the page cache also pays for touching new memory, which is slow in a virtual machine. Fetched parts now give up each
MiB once it is on the disk. Four alternating heals of 1.7 GB on the busy machine took 1.17–1.29 s that way, against 1.47, 1.59,
1.60, 1.74 and 4.37 s, and 1.34–1.86 s with eight slices at once. The price is that the first reads of those parts go to the disk.

## Where it stands

`stemma bench heal --fault kill|wipe --backlog 1000 --cpus 0-7 --span 10 --window 4s --skip-proof` on the idle machine, the two
commits in turn. The later one also has other changes of the same day, to flushes and queries among them.

| | Heal, s | Share of a plain copy's rate | Write p99, ms | Calm write p99, ms |
|---|---|---|---|---|
| Kill, `4f3b706` | 0.72, 0.52, 0.45 | 75% (a slow copy), 47%, 54% | 30, 30, 27 | 4.5, 3.6, 5.8 |
| Kill, `b301091` | 0.48, 0.40, 0.43 | 44%, 47%, 58% | 21, 20, 17 | 2.8, 3.3, 6.6 |
| Wipe, `b301091` | 0.31, 0.31, 0.30 | 57%, 56%, 68% | 8.4, 11.6, 7.5 | 8.6, 6.5, 8.7 |

A wipe now passes half a plain copy's rate. Its p99 is within twice the calm, but that calm follows the backlog and is slow.

A kill misses 0.35 s, its two ranges overlap, and its write p99 is still 2.6 to 7.5 times the calm. In the traces its long pole is
the source's flush: 0.55 CPU-seconds or more, which took 220–350 ms on four contended cores, and up to 60 ms to copy. Deleting
merged parts is suspected of some later stalls, on a disk mounted with `discard`. The 9 GB backlog was not run again.

In those runs replay did not give way after all. The gauge's first snapshot of the parts counted as a reader that waits for it,
which a test of the store alone could not show. Alternating heals after a kill (`--backlog 1000 --window 2s`) took 0.64, 0.44 and
0.68 s before the fix (`bd4be9b`), and 0.36, 0.43 and 0.44 s with it.

At `74554e4`, beside ClickHouse's 1.14, 0.85 and 0.64 s, a kill took 0.34, 0.37 and 0.48 s. The 9.5 GB backlog, at `236db86`, took 11.5
and 8.1 s where it had taken 23.9, with write p99s of 124 and 75 ms. That long heal's tails were not traced.

## Dead ends and wrong guesses

- **Direct I/O** halves the writer's CPU. Once replay was out of the way, it copied at 0.55–0.68 ms a megabyte in the last row, and
  the page cache at 0.56–0.67 in the fifth. It needs aligned buffers, a second path for tails and for file systems that refuse it.
  It was only a prototype.
- **The journal's commits** were blamed for the log's waits. This file system has no journal: it was the disk's queue.
- **A narrower flush** makes the flush the long pole: 260–345 ms on two cores, 130–175 on four.
- **Writing a flush's pieces while later ones are encoded:** 136, 147 and 186 ms against 132, 162 and 163, so it was dropped. In a
  heal the flush waits for the disk for 4 ms, and for cores and memory the rest of the time.
- **Not built:** `sendfile` would save about 0.15 of the 3 CPU-seconds, but not with TLS, and the source would no longer find its own
  damage. Serving blocks straight from a head costs the same encoding as the flush, and needs the head frozen too.

## How a heal is scheduled in 0.7.0

- A survey's reply has a watermark for each busy stream. Writes above it are probably on their way, so fetching them would only copy them twice.
- Up to 64 jobs and 16 MiB for one source make a batch, which shares its calls, one sync and one edit of the index.
- A source with room takes over jobs that another has not begun. It also takes the rest of a batch whose source is four times as slow. What was taken gets twice as long before it can be taken again, so that work cannot bounce for ever.
- A call fails after 10 s without bytes, and never for its length, so a slow link still makes progress.
- The flushes for a member that flaps are 10 s, 80 s and then 10 minutes apart, or its partners would write a part for every flap.
- A member that is catching up fetches the writes in flight before it inherits them. Otherwise it could know a write whose only copy is on the coordinator, and one lost disk would make a hole.
