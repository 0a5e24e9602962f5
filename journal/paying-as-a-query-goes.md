# Paying as a query goes

A query pauses between steps, between series and within slow matches, and is charged for every label that it makes.
[The bug](bugs/label-replace-stops-others-writes.md) has the reasons.

## What the checks cost

`go test ./internal/api/prom -run '^$' -bench 'Engine$'` graphs an hour at 15 s steps. These are milliseconds of CPU, from two runs of each build on four cores of a busy machine.

| Query | 0.7.0 | With the checks |
|---|---|---|
| A sum of 969 rates, on the replicas | 17, 21 | 21, 22 |
| A selector with a regular expression | 26, 27 | 26, 28 |
| Arithmetic on no series | 0.23, 0.29 | 0.28, 0.33 |
| A function and two operators on 969 series | 140, 160 | 144, 172 |
| `label_replace` on 969 series | 33, 37 | 36, 36 |
| `label_replace` on 51,000 series | 2,360, 2,650 | 1,960, 3,410 |

Only the arithmetic is slower in every pair of runs, since a pause reads the clock at each step.

ad5f56a9 later ran beside dc5bc7ff, twice in turn on three cores. Time ran out before the largest query, and before one run of the last.

| Query | dc5bc7ff | ad5f56a9 |
|---|---|---|
| A sum of 969 rates, on the replicas | 19, 19 | 18, 20 |
| A selector with a regular expression | 23, 26 | 27, 29 |
| Arithmetic on no series | 0.28, 0.26 | 0.40, 0.44 |
| A function and two operators on 969 series | 170, 156 | 151, 171 |
| `label_replace` on 969 series | 39 | 42, 39 |

The paced `label_replace` and `label_join` are far dearer in a graph: the last query took 17 to 22 s with them. So they are used only where series times terms times
the label's length may exceed 134 million, or beside `info`. A bound of 17 million would have paced that ordinary query.

## What is still not interrupted

One step of one operator or aggregation runs to its end. Its work is in proportion to labels that have been charged for.

## Each guard has a test

Thirty-nine checks, charges and pauses that bound regular expressions were taken out, one at a time. The tests near them missed fourteen, such as the pause within a
scan's match and the limit on a rule's repetitions. Each of those now has a test that fails without it.
