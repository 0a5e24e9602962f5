# Four small models, and a story for each guard

## Problem

The model covered rules 1 to 6 and 12. Seals, new disks, doubts, release and disowning had only been argued. A review then removed nine
guards of repair one at a time, and no test failed: random seeds rarely lose the right two copies within the right second.

## One model or several

The first model has 5.2 M states with one write and two restarts, and every new kind of step multiplies that. So each model takes what
another has checked as a single step, and runs several narrow scenarios. A fault that needs two models' steps at once is left to the simulator.

| Model | Takes as one step | Scenarios | States | Clauses shown to be needed |
|---|---|---|---|---|
| `vouching` | A seal | 1 | 5.2 M | 9 |
| `starts` | Saving a write | 4 | 6.2 M | 14 |
| `shrinking` | Proof | 5 | 4.5 M | 18 |
| `keepers` | Both | 14 | 15.3 M | 30 |

All 95 searches took 71 s, 258 CPU-seconds and 4.5 GB, four at a time on a busy machine, in one run. `keepers` began as a design study's
model, before the code that it describes.

| What made them fit | Gain by itself |
|---|---|
| A search without a clause uses the smallest bounds at which it fails | "A start reads the current epoch" had taken 6.1 M states with two restarts |
| A table of state numbers instead of a map of states | 25.8 s to 18.5 s for the same 5.2 M states, in single noisy runs |
| Ending a release, inquiry or read as soon as its epoch has passed | 4.4 M states to 0.55 M for a seat that moves and comes back |
| Letting either the write or the inquiry overlap a move, but not both | With the row above, over 11 M states to 0.8 M and 2.7 M |

Two more came with rules 15 and 16. `putback` has 2,328 states and needs 4 clauses, and `tenures` has 402,972 and needs 5. That the old machines stand down is left to the simulator, since no answer depends on it.

## What they found

| Finding | In |
|---|---|
| A joiner can be seated and fetch the last copy while the other members are still at the move's first epoch, and they then see a hole. It passes when they hear of the epoch. A fetch that carried the epoch would prevent it. | The code, [since fixed](bugs/false-hole-during-a-move.md) |
| A node can confirm a record to control's new machines, and then help a move that the old ones began. | The code, [since fixed](bugs/two-controls-two-quorums.md) |
| A doubt may be narrowed only after asking every holder twice. Asked once, rows that move from a former keeper to the keepers are missed, and a query is short. | The draft of H4 |
| A newer version cannot cancel a deletion that has reached the disk. A keeper that returns must not confirm rows that it is deleting, or it and its replacement both delete. | The draft of H5 |
| A request to leave the record must name its version. A late one would take a keeper off after a second stay, with rows that nobody then fetches. | The draft of H8 |
| No promise needs a former holder to keep its known. | The draft of H2 |

## The nine guards

All nine stay. Each has a story in `sim/shrinking_test.go` and a planted bug.

| Without | The story sees | The model finds |
|---|---|---|
| Two deniers | Two vouchers that lack a saved row | A short answer |
| Silence is never absence | A hole whose rows a stopped node has | A false hole |
| A write in flight is not disowned | Two vouchers that lack a saved row | A short answer |
| Three answers for a release | A copy deleted while a member lacks it | Two copies |
| A sync before a release | One of two copies on a node that the record does not name | A false hole |
| One epoch for a release | A member that deletes its own shard | A short answer |
| A joiner waits out its release | A proven member that knows nothing | A short answer |
| A survey checks its epoch again | Proof at an epoch that has passed | A short answer |
| The record is stored before an ack | A write saved at an epoch that is on one disk | Not modelled |

A wrong guess: the survey's second check looked redundant, since a stale answer cannot prove a member that goes on to vouch. But a node can
note its proof, wait, release the shard, and then answer that it knows nothing. That is a denial, and a saved write is disowned. It needs a task to
stall for a whole move, which the simulator cannot arrange, so the story checks only that the answer does not count.

## Seeds that once failed

A list of 58 was run with every test. Any change redraws a seed's history, so they had become 58 arbitrary seeds, and CI now runs 100 more
instead. Two of the bugs that they had found had no other test, and are now stories in `sim/regressions_test.go`.
