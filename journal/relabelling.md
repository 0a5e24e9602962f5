# Relabelling at the door

## The problem

A tenant that sent 100,000 series with a `request_id` could only be given an `active_series`. That kept the bad series, and refused the next good one.
Only three limits could be set by command. The rest were in a file that had to be copied to every machine.

## The design

| Question | Choice | What lost |
|---|---|---|
| Where are the lists stored? | In the rows that already held three limits. A value is now JSON, of which the old numbers are a case, so the format keeps its version. | A second kind of record for lists. |
| How is a rule stored? | As JSON made from the YAML's own scalars. | Printing Prometheus's parsed rule leaves out `replacement: ""`, which then reads back as `$1`. Decoding to generic values turns a replacement of `1.0` into `1`. |
| How does one drop by selector? | A key of its own, `drop_series`. | A rule cannot say `!=` beside another matcher. |
| A node cannot confirm the list | It answers 503, if the list would have changed the request. | Dropping by an old list loses rows that nobody meant to drop. Admitting them, as `active_series` does, stores a leak, or series under the wrong labels. |
| Are recorded rows relabelled? | No. | The ruler finds its own series again by their labels, for stale markers and takeovers. |

## Two series that become one

`extra_label` compares the series of one request. That misses the usual case, in which two pods come through different nodes.

| Option | Outcome |
|---|---|
| Let them merge, and warn in queries | The store warns only of two values at one time. Two counters that take turns give a wrong rate in silence. |
| The first sender keeps the series until it is silent | Each replaced pod would lose minutes of rows, and replaced pods are the reason to drop a label. |
| **A series may change hands, but not twice in three minutes** | Chosen. A replaced pod loses nothing. Of two that go on together, the later one takes over, and the earlier is refused from then on. |

The tenant's counter keeps the owners, in memory only. A new counter gives each series to whoever sends it first.

## Costs and limits

A tenant with no list pays a few tests of lengths for each 128 series. One with a list leaves the path that looks series up by their bytes, and has each series decoded and encoded again. That was not measured.

`max_global_series_per_metric` counts by a 32-bit hash of the name, as the keys do. Two metrics with one hash share their limit.
