# A soak of 120 days in an hour

**Problem.** No real process had ever seen a day expire. Control lets the committed time run at most twice as fast as real time, on purpose, so
a hundred days would have taken fifty.

## Speeding up time

Only the last was built.

| Option | |
|---|---|
| A faster `sched.Runtime` | At 2,800 times, a heartbeat's timeout is about a millisecond |
| Faster wall clocks only | Clocks must agree within a minute, which becomes 20 ms. Every guard on time would need a second meaning, and one stray flag would speed up a real cluster's deletions |
| A flag for the committed time's pace | Small, but it removes the guard against wrong clocks wherever it is set |
| Rehearse years that are over | The committed time already trails the true one, and is all that expiry and closing go by. A rehearsal starts it in 2020 and may move it as far as 2025 |

That time never moves back, so no real cluster can enter those years, whatever its flags. Nothing is stored for it, and no message changed.
Compaction was the one reader of a node's own clocks that mattered. It now asks the calendar which days are over, and how old a part is.

The date comes from a file, and not from a rate, so that it can follow the load. With a rate, a stall of the cluster or of a test machine would let rows expire
before they were sent. The ledger learns of each new horizon before control does, and an answer may lack only the rows before it.

## What makes it able to fail

| | Or else |
|---|---|
| A new largest tenant every three days | Shards and shelves are flat because nothing asks for a split |
| One node that no fault restarts after the growth | Restarts hide a leak |
| Each day is exported on its last day but one | Rows could be lost and then expire unnoticed |

## What it found

Two runs of 120 days, with seeds 1 and 2, gave no wrong answer or crash, and needed no operator.

- **Shelves kept multiplying**, from 66 on day 35 to 88 on day 120, and parts with them, from 3,900 to 4,700. Joins waited for 48 spare shelves a node, which
  here was 240. A cut through a tenant is now undone as soon as one side is nearly empty, which copies next to nothing. That was the only miss of the first run, at 1.203. The second had the change, and went from 63 to 69, or 1.06.
- Shards rose by about 0.7 a day until [joins](joining-shards.md) held them at 90, from day 50.
- A drain lowers the number of nodes that the limit on shards goes by, which is the likely cause of a dip to about 80. That costs a few light moves, and was left.
- In an early trial, the cluster took 126 s to converge after a node had been away for 30. The reasons were not kept, and nothing as long came again. The median
  was 5 to 9 s. Three of 221 took 66 to 71 s; the one that was looked into was an evicted node's probation.

## What it does not show

The store is 150 MB, so it shows counts and leaks, and not size. A node's memory rests at the collector's limit, so a slow leak would show only once it
had used up the slack. Heals took from under 5 s to over 40, on a machine with a load of 200 to 400; that hides any trend of less than about two to one.
Waits of minutes that stay real, such as an evicted node's probation or the life of a series in memory, last for days of the soak. Disks are not filled or hung,
control never loses all its data, and no node is lost for good.

## The aged node

The look-ups that took 11 to 62 s at a tenth of 5 TB ran before any node had written its label files, so each read every block of its tenant. The benchmark now waits for
the files after filling, as a node of 90 days would have them. It still asks through the healed node before that has its own, and the answers then took 0.1 to 1.3 s at 7%.

Writing the files is the slow step, on one core. A profile had no peak: a fifth in looking labels up, a sixth in expanding them, an eighth each in zstd and in the collector. At 1.6 s for a million
series, a full node needs at least 23 minutes after a heal. It was left, since the other replicas have theirs meanwhile.

A run at 8% passed the 20 GB of disk that it had. A second run at 7% was stopped for lack of disk too, so the heavy queries have no figure at that size.

| Share of the store that a cold query reads, `cold-churn --scale 0.3` | One instance | One pod's series |
|---|---|---|
| With the kernel's reading ahead, set to 8 MiB | 21% | 2.9% |
| Without it in parts that have few candidates | 10% | 2.8% |
| Without it in label files too | 8.5%, 8.1% | 2.6%, 2.7% |

What is left of the instance's is mostly a 64 kB block for each of its 267 series. The times varied by three to one between runs, so it is not known whether this changed them.
