# Counting a pair of agents once

**Problem.** Two Prometheus servers that differ only in `__replica__` doubled every sum: 270 GB for a 135 GB host.

| Option | |
|---|---|
| Elect one, and acknowledge and drop the other's rows, as Mimir does | Breaks the promise that an acknowledged row is saved, and leaves a gap until the failover. Not built |
| Leave the label out of the key, so that twins are neighbours | Every replica could then evaluate them as it reads. But keys are stored and decide placement, so the release's twins would still lie apart. Not built |
| For each step, take the twin with most rows in the window | Easy to push down. But `increase(x[1d])` has a gap if each server was down once that day. Not built |
| Follow one twin until it fails, and stay with the next | The choice depends on where the query began, so a panel changes as it scrolls. Not built |
| **One twin leads, and the others fill its gaps** | Built |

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
