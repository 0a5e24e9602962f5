# Counting a pair of agents once

**Problem.** Two Prometheus servers that differ only in `__replica__` doubled every sum: 270 GB for a 135 GB host.

| Option | |
|---|---|
| Elect one, and acknowledge and drop the other's rows, as Mimir does | Breaks the promise that an acknowledged row is saved, and leaves a gap until the failover. Not built |
| Leave the label out of the key, so that twins are neighbours | Every replica could then evaluate them as it reads. But keys are stored and decide placement, so the release's twins would still lie apart. Not built |
| For each step, take the twin with most rows in the window | Easy to push down. But `increase(x[1d])` has a gap if each server was down once that day. Not built |
| Follow one twin until it fails, and stay with the next | The choice depends on where the query began, so a panel changes as it scrolls. Not built |
| **One twin leads, and the others fill its gaps** | Built, and later [replaced](#the-second-rule) |

## Traps

- **Edges are not gaps.** A twin's next row may lie just past the range. Taking the other's there adds a row to every window.
- **Nor are the rows that sparse range queries skip.** Each window is joined by itself.
- **One interval for a whole range is wrong** once someone changes `scrape_interval`: the slower half looks like gaps, and is doubled.
  The median of five nearby steps is used.
- **Never letting a counter fall hides true resets**, and ignores a twin that is far ahead. So a value is shifted only if the other twin's own
  rows contradict it, and then by interpolation. A pair that agrees keeps its exact values.
- **A series without the label may be a twin too**, and has been summed by the time its twin turns up. So a replica that meets
  the label throws its work away and starts again, which also leaves other tenants with only one look at each series' first labels.

## Where to evaluate

`BenchmarkPairs`, one run on 8 cores of a shared machine: `sum(rate(x[5m]))` over an hour, through a node that holds no rows.

| | 1,000 pairs | 20,000 pairs |
|---|---|---|
| Not joined, which is the floor | 23 ms | 105 ms |
| Joined, on the engine | 142 ms | 2,980 ms |
| Joined, on a replica that has them on one page | 47 ms | does not fit |
| Joined, on the asking node's cores | not measured | 900 ms |

The last is nine times the floor, since every row is sent and held. To close that, a replica would have to list the labels first, and
then read twins together, out of key order.

## The second rule

**Problem.** Leading and filling grew to 1,532 lines, and each fix bred a sibling. It estimated the scrape interval, so jitter looked like a gap, one gap
could be filled twice, and an instant selector went back in time when the estimate vanished. It guessed when two twins were one counter, so the difference
between two that stood still was counted.

| Option | |
|---|---|
| Elect a twin at write time, as Mimir does | Drops acknowledged rows, and does nothing for stored twins |
| One twin for each window | On a prototype, `rate(x[5m])` was up to 32% low when both restarted in turn, and 52% when one replaced the other |
| The fullest twin, the others before and after it, and nothing for a switch that neither saw | On a prototype, 6% and 10% low there. Gaps stayed unfilled, so a day's `max_over_time` missed all of one server's outage |
| **The fullest twin, the others in any stretch that it missed, and extrapolation over what neither saw** | Built, in about 1,000 lines. [The manual](../docs/pairs.md#what-a-query-sees) has the rule, and `oracle_test.go` has it again a row at a time |

This is the worst error of `rate` on a steady counter, before and after. Each cell is of 202,400 windows over 200 pairs that scrape every 15 s, with random
phases and up to 200 ms of jitter. Both rules were given the same rows.

| | 1 minute | 5 minutes | 1 hour |
|---|---|---|---|
| Healthy, or the leader dies | 0, 0 | 0, 0 | 0, 0 |
| Each misses 2% | 46%, 37% | 9.8%, 7.5% | 0.8%, 0.8% |
| Restarted in turn, for 90 s each | 0, 0 | 3.0%, 0 | 0.3%, 0 |
| Replaced with no overlap | 34%, 34% | 6.9%, 6.9% | 0.6%, 0.6% |
| Replaced after 90 s | 63%, 63% | 36%, 36% | 3.0%, 3.0% |

What remains in the last two rows is of windows with an edge in the time that neither saw, where one server with that gap is as wrong. In every other window both rules are exact.
Windows that end every 20 s had hidden those edges, and shown 0 for both. Window by window, the new rule was further off in 29, all of an hour with 2% missed.

**What went wrong on the way.**
- Extrapolating half a step from each side of any longer hole, just as at a window's edges, would have made a dip of every restart under a new name, where the old rule was exact.
  A hole of up to the lookback is therefore carried whole. A longer one is not, since two rows could then stand for a day, and it raises a warning.
- Handing the engine joined points lets the short step at a switch lower its mean step, and then it stops short of the window's edges. The old rule thinned the points.
  Now a window of several twins is extrapolated here, and the engine gets one point at each edge.
- Filling a counter's gaps makes two inexact shares out of one exact step. So a gap is filled for `rate` only if a reset may lie in it.
- Resets are not counted at switches at all. Each twin's falls are spans of time, and the count is the fewest resets that explain them all.
- Twins that are in phase can each have a row a millisecond inside both ends of a gap. Dropping only one of those counted a scrape twice, which a property test found.
- Asking two missed scrapes of the fullest twin in a stretch ignored far rows of flaky twins: three that each missed 70% gave 1,106 for 3,000. A row two steps away now counts, of any twin.
- A `smoothed` instant first took the fullest twin too. That changes from step to step, so after a series had ended its graph would go back and forth between two last values. It now keeps to the first twin.

**Cost.**
- A burst that no twin has rows on both sides of is lost, and one within a step that spans a switch is shared out by time. Of 117,900 windows of random pairs on real nodes,
  half of them bursty, 8 had an `increase` below what their inner rows show: 7 for the first reason and 1 for the second. There were 12 before a twin that spans the window was preferred. The old rule, which subtracted, had none in the 39,300 that it was given.
  [The first kind now has a warning, and the second is avoided where the twins overlap](bugs/pair-burst-lost-at-a-switch.md).
- One missed scrape is not filled, and the twin with the most rows leads even if it sorts second. `sum_over_time` over a window that is no multiple of the interval has the larger of the two counts.
- During a rolling upgrade no replica joins twins for a node of the other release. Otherwise `sum_over_time(x[5m]) / count_over_time(x[5m])` could take one rule's rows and the other's count.

These are times in milliseconds, as the least and the most of three runs on 3 cores of a busy machine. The first six are a day's graphs at a step of a minute, in one process
for each build. The last two are of `BenchmarkPairs`, with the builds taking turns. No work went into speed.

| | Before | After |
|---|---|---|
| `rate(x[1d])` over 60 pairs that miss nothing | 40 to 48 | 59 to 78 |
| That miss 2% | 1,216 to 1,349 | 85 to 108 |
| `rate(h[1d])` over 10 pairs of histograms that miss nothing | 1,438 to 1,606 | 1,241 to 1,508 |
| That miss 2% | 4,140 to 4,646 | 1,449 to 1,820 |
| `rate(h[5m])` over those | 182 to 298 | 315 to 347 |
| `sum(h)` over those | 108 to 152 | 292 to 293 |
| `rate(x[5m])` over 1,000 pairs | 29 to 36 | 28 to 58 |
| Over 20,000 | 664 to 791 | 723 to 1,044 |

Short windows of histograms are slower, probably because each twin's resets are now found in a pass of their own, which decodes every row once more.

## The exact rule

[The manual](../docs/pairs.md#what-a-query-sees) has the outline, and the tests check this statement of it.

### Instant selectors

An instant selector, like `last_over_time`, follows the twin whose label sorts first until another twin has two newer rows. It never goes back to an older row.
A `smoothed` selector interpolates within the first twin, unless another has two rows in between.
A stale marker ends only its own twin, so the series lasts as long as any server sees it.

### Windows

A window uses the twin that has the most rows in it, or the first by label in a tie. Another twin fills in where that one missed at least two scrapes, or begins or ends two scrape intervals short of the other.
Rows that are less than one scrape interval apart count as the same scrape.
So `count_over_time` is never less than the best server's count, and no scrape counts twice. A single missed scrape is not filled in.
`max_over_time`, `min_over_time` and their `ts_of_` forms also take any row of another twin that is beyond all of those.
An `anchored` or `smoothed` range includes the lookback around it.

### Rates and other changes

Twins can have different values, so Stemma never subtracts one twin's value from another's. These rules apply to both floats and native histograms:

| Function | When the window needs more than one twin |
|---|---|
| `rate`, `increase`, `delta` | They prefer a twin that spans the window. Otherwise they add up the changes that each twin saw. |
| `deriv`, `predict_linear` | Each twin's rows are shifted to continue from the previous twin's. The last twin's rows stay as stored. |
| `irate`, `idelta` | They use the last two rows of one twin. |
| `resets` | It counts the resets that any twin saw. Resets within one scrape interval of each other count once. |

If neither server saw a period, the answer has a warning. A period of up to 5 minutes or 2.2 scrape intervals counts at the window's mean rate, and a longer one counts as one interval at that rate.
