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

While the rows cannot be read, [trustees](trustees-of-the-limits.md) confirm a list.

## Two series that become one

`extra_label` compares the series of one request. That misses the usual case, in which two pods come through different nodes.

| Option | Outcome |
|---|---|
| Let them merge, and warn in queries | The store warns only of two values at one time. Two counters that take turns give a wrong rate in silence. |
| The first sender keeps the series until it is silent | Each replaced pod would lose minutes of rows, and replaced pods are the reason to drop a label. |
| A series may change hands, but not twice in three minutes | Chosen for 0.8.0, in the belief that a replaced pod lost nothing. It [lost three minutes](bugs/replaced-pod-loses-three-minutes.md) whenever the old pod's stale marker came with the new one's first row. |
| The same, but with no contest at a first sighting or within a request | Not built. It mends three cases, but a correction of the past still takes the series from its live sender, and a quick failback is still refused. |
| Take any row that is later than the last | Two live senders with different phases are always later than each other. |
| **Keep the runs of each origin's rows, by their times** | Chosen. |

A run is the rows that one origin has sent without a pause, with the step between them. A row inside another's run is refused. The hard case is a row that is later than the holder's last:

| Its origin | Verdict | Why |
|---|---|---|
| Is new, or has missed a scrape | It takes over | A successor and a failback look like this. So does the first row of a second live sender, and nothing can tell them apart yet. |
| Goes on at its own step | Refused, until the holder sends a stale marker or is overdue | It never paused, so the holder's rows lie between two of its scrapes. |
| Was being refused, and has paused briefly | The same | Otherwise [one missed scrape](bugs/rejected-series-takes-over-after-a-miss.md) would give it the series. |
| Is new, while another is being refused | The same | Otherwise 40 live senders, too many to remember, would each seem a successor. |

The holder is overdue after its step and a half, and at least 10 s more than its step. Prometheus holds rows for up to 5 s, so with less slack two live senders would swap the series whenever one's batch came first.
The price is that a sender which was being refused loses a row or two when the other dies without a stale marker.

Drawn tests corrected three guesses. Judging one request's origins by their first times let a refused sender run past the holder, whose next rows were in the same request, so the holder goes first.
Sixteen runs were too few for a backlog of a dozen failovers in one request, so a request may use 64. And making room by age alone forgot that anyone had been refused.

The tenant's counter keeps the runs, in memory only. It forgets them at each deletion of series, which is how a correction gets into times that a pod had filled.

## Costs and limits

A tenant with no list pays a few tests of lengths for each 128 series. One with a list leaves the path that looks series up by their bytes, and has each series decoded and encoded again. That was not measured.

`max_global_series_per_metric` counts by a 32-bit hash of the name, as the keys do. Two metrics with one hash share their limit.
