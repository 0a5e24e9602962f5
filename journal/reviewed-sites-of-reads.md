# Sites that a review named in groups, limits, queries and caches

A review of 0.7.0 named places that share a cause with known bugs, without running them. These are their verdicts.

## A doubt must cover the lasting day

| Site | Verdict |
|---|---|
| Marks were joined by their hull | Fixed: [that day's are joined apart](bugs/restore-hides-lost-groups.md). |
| Under a doubt, no file of an annex was a last copy | [Fixed](bugs/expire-deletes-last-copy-of-groups.md). |
| `verify` took no doubt to reach that day | Fixed: it asks `Covers`, as queries do. No test is of that call. |
| Deleting a lost group stored nothing | [Fixed](bugs/reload-after-a-loss-is-undone.md). |

## Work that nobody has priced

| Site | Verdict |
|---|---|
| The labels that `info` adds; `info` selects after the query is admitted | Fixed: [it pays when it selects](bugs/label-join-over-info-memory.md), and [for its list of targets](bugs/info-over-a-huge-label-memory.md). |
| `info`'s filter was read as a selector | [Fixed](bugs/info-reads-every-series.md). |
| `count_values` makes long labels | [Fixed](bugs/label-join-of-absent-memory.md). |
| The matchers of `/api/v1/rules` had no context or turn | Fixed: they go through `pattern.Guard`, and pay as they go. |
| Nor had those by which a rule finds what it reads | Fixed likewise. They are [not kept compiled](bugs/group-of-regexps-passes-memory.md). |

## A copy was checked only for what was added

| Site | Verdict |
|---|---|
| An outer result was told what was owed, and not what was read | Sound, since [a reused step has only rows that are owed](bugs/cache-keeps-a-vanished-write.md). |
| The cache's key lacked the release | Fixed with the same bug. |
| Two empty members passed for a reading of the limits | [Fixed](bugs/restart-forgets-raised-limit.md). |

## Where Prometheus gives two answers

Random queries beside Prometheus 3.16 differ about once in 30,000, by more than one part in ten million. Those that were traced are of two kinds, and Prometheus differs from itself in both.

With a window such as `[300.0005]` under an `@`, an instant query and the same step of a graph can differ in the sixth digit. The engine rounds the half millisecond by the
sign of the distance from its first step. Making the two agree would make one differ from Prometheus. For one counter:

| `rate(x_total[300.0005] @ T)` | Prometheus | Stemma |
|---|---|---|
| At the instant T | 0.06666655555574075 | The same |
| At T, in a graph that begins ten minutes before | 0.0666667777775926 | The same |

Where the spread is tiny beside the mean, `stddev` depends on the order of its series, and Prometheus takes them in the order in which they were first written. For six values below 1:

| `stddev(x - 1799460360)` | Prometheus | Stemma |
|---|---|---|
| Written in the order of their labels | 0.2536553356809634 | The same |
| Written in the opposite order | 0.25365538822567146 | 0.2536553356809634 |
