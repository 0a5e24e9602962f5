# Rows as a set, not retry tokens

**Problem.** One row can arrive many times: a client retries after a lost reply, a write is hedged to a second coordinator, and
repair fetches parts that overlap what a replica holds. A query must still count it once.

| Option | |
|---|---|
| A token for each request, remembered for a while | Remote write has no request id, so client retries would not be caught. Tokens also fail badly: the design study found that ClickHouse has dropped a retry whose original was lost. Not built |
| A write id on every row | Catches overlapping parts, but a retry gets a new id. Not built for this purpose |
| Last write wins at each timestamp | "Last" differs between replicas that have no leader, so they would not converge. Not built |
| A row is its series, time, value and extra, and equal rows collapse | Union needs no order and no memory of requests. Built |

The set won because retries need it anyway, and once it is there every other kind of duplicate is free of coordination.

## What it costs

`BenchmarkSet` in `internal/core/rows`: 240 samples of one series, on a busy 32-core AMD EPYC.

| ns a row | General sort | Stragglers inserted first |
|---|---|---|
| Already in order | 1.2 | 0.9 |
| One row in 20 repeated up to 40 steps later | 53 | 5.6 |
| Shuffled | 77 | 104 |
| Union with an identical copy | 10 | 10 |

The first version sorted whenever one row was out of place, on the guess that this is rare. But a single retried request puts a
straggler in each of its series. Inserting stragglers makes that ten times cheaper, and a full shuffle a third dearer.

A repeat that directly follows its original is dropped as it enters the head. Others take log and head space until the flush.

## What follows from it

- Two values at one time are both kept. PromQL sees one, by a rule that looks only at the values.
- OTLP deltas are refused, since two equal ones in one millisecond would collapse.
- A start timestamp and a histogram's counter reset hint are part of a row. The design study found that the upstream
  PromQL corpus needs both. An extra therefore has exactly one encoding, and rows are compared as bytes.
- A histogram's value is its sum. Stale markers, and the rule for PromQL, then work on every kind of row without decoding it.
- Resending an export is safe, so an import has no transaction or resume token.
