# One predicate says whether a row is purged

**Problem.** At f018b79c five types said "this tenant's rows before this time": `tenant.Purge`, `part.Purge`, `place.Cut`, verify's
`floors` and a restore's `selection.cuts`. Each user compared times by itself, and four loops walked a block to find or copy such rows.
Deleting series by selector and time would have had to change every one, and one that was missed would bring deleted rows back.

**Decision.** There is one type, `tenant.Purge`, in the form that backups already stored. `Purge.Times` takes a series, and returns the
times at which its rows are purged. Everything else is derived from it.

| A caller has | It asks |
|---|---|
| A row of a write, as in the log | `Purge.Takes` |
| A series' decoded rows | `Purges.Drop` |
| A series that it has yet to read | `Purges.Kept`, whose periods a `part.Filter` reads |
| A part | `Reader.HasPurged` |
| Only an index's keys and times | `Purge.Keys`, `Bounds` and `During`, which rule rows out and never in |

## Options

| Option | Outcome |
|---|---|
| Ask about each row, with its series | Built first for the erase's check, which then compared the tenant's name for each row: 62 to 76 ns a row, against 61 to 72 before. Selectors would make that far worse |
| **Ask once for each series, and get periods** | Pages outside the periods are not decoded, as before. `Periods.Remove` and `Samples.Remove` already take a range in the middle |
| Keep the tenant's keys in the purge | Backups do not store them, so a decoded purge would lack them. They are now computed: a search among 10,000 purges takes 220 to 280 ns, against 27 to 35. No write or query makes that search, and code that asks for each series uses a map (`ByTenant`) |
| Erase through `part.Filter` too, as the review proposed | Not done. An erase must count the rows that it drops, to show that it has read its whole input, and the filter exists to skip them. It uses `Kept` for its checksum and `Drop` for its output |

## Cost

The machine was very busy. As separate programs, the new sift of two periods took from 0.6 to 1.4 times as long as the old, and more often longer.
So the two were put in one program and alternated 61 times over 20,000 series. They wrote the same bytes.

| | Before | After |
|---|---|---|
| Sifting one period: least, median and most | 37, 47 and 76 ms | 36, 50 and 77 ms |
| Sifting two periods | 62, 74 and 117 ms | 62, 71 and 123 ms |
| `BenchmarkErase`, eight alternating runs | 61 to 87 ns a row | 60 to 79 ns a row |

## Since then

[Deleting series](deleting-series.md) extended this predicate. An exempt row differs from its neighbours only in its extra, so periods
no longer suffice: `Times` and `Kept` gave way to `Selects` and `Selecting`, which ask about a series, and `Takes` and `Drop`, which see each row.
