# Panels of ninety days

**Problem.** Five common shapes of PromQL held all their rows, and so got a 422 after nine days of 1,000 series. Those that worked cost about as much as in VictoriaMetrics, and long windows up to 13 times as much.

## Never refused for its range

Subqueries, `@`, name regexes, `quantile_over_time` and `predict_linear` became plans for the replicas. That leaves native histograms, pairs and odd functions, and there will always be another.
So any query that would hold over 16 million rows is cut into pieces (`engine/pieces.go`). It is cut by time if its windows are shorter than its range, and otherwise by series. A range of keys would
part twins, so a subset goes by a hash that leaves out the replica label.

A size is known only by reading, so the first attempts are thrown away. Over 30 days of 200 pairs, 69 million rows, a panel and a 30-day `increase` each took 4 s in one process.
A refresh repeats those first attempts even when its pieces are cached.

The engine had three loops that cut by time, for pieces, for runs that share their subqueries, and for stretches. They now share one, in `engine/steps.go`, and each keeps only its own rule for what fits.
Stretches were not replaced by pieces, because they reuse rows that pieces would read again. A query with a bulky operand used to start again without the replicas, and is now cut like any other.

Plans are still cut in `query/legs.go`. That was not merged with the engine's cut: only the first knows where days are kept, and only the second what PromQL holds.

## Reading less

Every function still gives the engine's value bit for bit. That rules out the usual sliding sum of floats, whose rounding depends on where it began.

Milliseconds of CPU for a first run over 30 days, by `stemma bench dashboards --pods 20` on three cores of a busy machine; medians of three:

| Panel | Change | Before | After | VictoriaMetrics 1.151 |
|---|---|---|---|---|
| `avg_over_time[7d]` | Whole numbers are never rounded, so their sum slides | 3,063 | 67 | 429 |
| The same of fractions | Four windows side by side, with four operations for each value in place of seven | | 499 | 486 |
| `quantile_over_time` | Selection without branches, in place of a sort | 518 | 57 | 294 |
| `predict_linear[1d]` | The sums of times are kept while scrapes are regular | 1,432 | 555 | 182 |
| | Then the cheaper additions, four windows at once | 555 | 136 | 182 |
| `sum(rate)` | The changes below | 442 | 239 | 392 to 528 |
| `count`, over 88 days | Those, and pages that no window touches are skipped | 576 | 233 | 904 to 1,233 |

`rate` made about ten passes over each row. A window's ends now jump by the last step's count. Then one pass in place of two finds resets, stale markers and repeated times,
and decoding unpacks four values from a word and adds and converts at once. Those last changes together took a Go benchmark of 7 million rows from 46 to 31 ms.

**Roofline.** A row takes about 4.3 ns on this machine, in five passes that each store or load 8 to 16 bytes. One fused pass might take about 1 ns. Summaries in pages would
let `rate` decode only the two pages at each window's ends, but a page is 64 minutes of 15 s rows, so they gain nothing at a step of an hour, and at most two thirds at three hours.
They need a new format for parts, and were not built. The [result cache](result-cache.md) keeps summaries in memory instead.

**What misled.** The first timings were up to twice too high, because label files were still being written. VictoriaMetrics empties its cache when it gets a row
that is five minutes old, which made one run's refreshes look 20 times better than its; the benchmark now turns that off.
