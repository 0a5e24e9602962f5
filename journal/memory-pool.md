# One pool of memory

## The problem

[One memory budget](memory-budget.md) gave each use of memory a share, and each share got its own accountant: writes, queries, their texts, relays, scans, the keys of scans,
transfers and rules. They had four slightly different rules for tenants and two queues. The shares added up to 2.8 times the budget, and nothing but the guard, which refuses
only writes, stood between two floods at once and the kernel. Every new feature added a share.

## Options

None but the last was built, so there are no figures to compare.

| Option | Why not |
|---|---|
| Cut the shares until they add up to one | A node does mostly one thing at a time. The largest query and the largest write would each shrink to a third. |
| One counter, first come first served | A flood of queries would refuse writes, and the other way round. A query that holds the pool could also wait for its own scan for ever. |
| Reserve a floor for each class, and lend the rest | With 256 MiB, floors of an eighth take about a third of the pool while they hold nothing. |
| Keep the ceilings, and lower a class's limit while the pool is short, but not below a quarter | Chosen. |

## What was chosen

A class may hold what the others leave of the pool, between a quarter of its ceiling and all of it. Caches do not count against the others, and a task shrinks them within
about 50 ms. Three exceptions keep a short pool from changing what is possible, so that it changes only how much runs at once:

- Limits on one request rest on the ceiling. Otherwise a 413, after which an agent drops its rows, would depend on the load.
- A request that is alone in its class is judged by the ceiling, and so is a tenant's only request while it is small. Otherwise a shrinking limit would refuse the quiet tenant
  until the flood had drained.
- Rules are never squeezed. An evaluation that fails cannot be tried again, and an alert is most needed in an overload.

So the pool is not a hard bound. If heads and series fill it, the quarters can add about half of the budget. The guard stays for that, and because all charges are estimates.

Heads and the series table are counted, but not squeezed. Flushing early because queries are heavy would make more parts for those queries to read.

## What it cost

The estimate was 400 lines fewer. The accountants lost about 130, and the pool has about 330, with metrics and the caches. The queries' order of giving way stayed in the engine, since
only it can start a query again. A relay now lets two tenants that flood it have a third each, where each had half.

Twelve scripts that put real nodes under floods, long series, long headers and heavy queries all still held. Each floods one or two classes. Only unit tests and one story in the
simulator check the squeeze itself.
