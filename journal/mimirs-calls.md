# Cardinality, metadata, remote read and queries across tenants

**Problem.** People who came from Mimir found these calls missing, and found an explosion of series only by scripting.

| Question | Chosen | Not built |
|---|---|---|
| Where to count labels | On the asking node, from an ordinary read of labels, so that coverage is checked as for any query | On the replicas, which would be faster for a large tenant |
| Metrics by tenant | Gauges of the top 20 for the whole cluster, on a path of their own | Counters on every node: 12,000 tenants on 400 nodes, which any token could read |
| Metadata and exemplars | In the memory of three nodes | As rows: each trace id would be a series, or need a new format |
| Remote read | [List the series, sort them, and read a batch at a time](#streaming-a-remote-read) | Frames straight from pages. Prometheus needs the order of labels, and pages are in the order of hashes |
| Several tenants | Read each in turn, add the label, and evaluate on the asking node | Evaluation on the replicas, whose partial results would have to be merged across tenants |
| Their fair share | One for all such queries | One for each list of names, of which a client could make up any number |

A read fixes one tenant's deletion and retention for all its selections. Each tenant of a query therefore needs a read of its own, or one's deletion would hide, or fail to hide, another's rows.

## Streaming a remote read

The first version read every row before it sent a frame, so the limits of a query refused a long read. A read that fits in 64 MiB still takes one pass. A larger one lists its series, sorts them,
and asks for some at a time by their keys. The first batch has 16 series, and each later one is sized by the last.

A matcher on the batch's label values would have needed nothing new from replicas, but is a regular expression of thousands of values. One range of keys for each series would multiply every extent by the batch.
So the selection has a list of hashes, which an old replica may ignore, and one range for each metric. Each batch still looks its selector up again, so the cost grows with the square of the series beyond 65,536.

## Times

[Earlier runs](earlier-runs.md#mimirs-calls) has the present figures. Counting each page while the next was read (016c1485) gained nothing that three runs on eight cores could show, and bf22d062 removed it.
With it, `label_names` took 1.4, 1.5 and 2.1 s, `label_values` 1.3, 0.9 and 1.2, and `status/tsdb` 1.4, 1.7 and 2.2. About two thirds of the CPU is the scan, mostly cache misses on the heads' series.
Only counting from the label index would remove that.

In the first measurement, three nodes and the client shared two cores of a busy machine. The large tenant's series were all in heads, and had a label with a million values. Each range is of three calls.

| Call | 100 series | 1,000,000 series |
|---|---|---|
| `cardinality/label_names` | 1.1 to 1.9 ms | 6.1 to 7.5 s |
| `cardinality/label_values` of `__name__` | 0.7 to 1.1 ms | 5.0 to 6.3 s |
| `status/tsdb` | 0.7 to 5.1 ms | 5.7 to 6.2 s |
| Remote read of a hundredth of the series | 0.6 to 1.1 ms | 63 to 68 ms |
| A sum of those, across two tenants | 1.1 to 2.1 ms | 57 to 70 ms |

The scan is most of the large figures: 43% of the CPU went to spelling out the heads' series, and 32% to checking that each has a row in range.

To bound its memory, the count for `stemma tenants` now takes 65,536 series at a time. At first each pass spelled out all the series that were left, and the command took 18 to 21 s.
With handles it takes 4.9 to 5.9 s, and 5.4 to 6.4 s with 12,000 small tenants beside the large one. `/metrics/tenants` then takes 4.2 s to count, and 60 to 160 ms while a count is repeated.

Metadata on every series of a remote write 2.0 request, with ten series to a metric, made parsing take 277, 319 and 268 ns a row, where it took 271, 258 and 246 without.
