# Deleting a tenant is a line in time

**Problem.** At a10462f nothing could delete one customer's rows, and one retention covered all 12,000. Rows of many tenants share
writes, parts and blocks, and two tenants can share every key. Repair is built to bring back whatever a replica lacks, so a plain
removal would be undone by the next fetch, or be reported as a hole.

## Options

Only the chosen ones were built. The others were rejected by the case beside them.

| Question | Option | Fails when |
|---|---|---|
| What goes | The tenant's keys leave every extent, as in a release | `svc-20830` has the keys of `svc-5121`. It also shrinks `known`, which vouching rests on |
| | The writes known at the time | A write has many tenants' rows, and a part does not say which row came from which |
| | Every row of the name, for ever | The name is used again, and a node with old news erases the new customer |
| | **The name's rows before a time** | Only by making a reopened name wait 11 minutes, since rows may be that far ahead. Retention is the same rule |
| Knowing what is done | A mark on each part, or on each node | A fetch, a salvage or an old disk brings a part without the mark, or with a false one |
| | **Look at the part** | Never. The index's tenant filter and time bounds rule out nearly every part unread |
| Who erases | Every merge | A bug in the filter is then in every merge, and a finished day is never merged |
| | **A job of its own, with one input** | A day is rewritten once for each different retention on it. Other tenants' blocks are copied, not decoded |
| A node with old news | Peers' gossip alone, as for the cluster's horizon | For 10 s it answers empty after an undo, and shows deleted rows after a pause |
| | A lease from control | Queries must go on while control is down |
| | Refuse every query of a hidden tenant | A longer retention has the same race, and cannot be refused |
| | **The poll that each query makes anyway brings newer rules** | A partial answer may have no quorum, so it [asks control](bugs/partial-answer-shows-deleted-tenant.md) |
| A rebuilt control | The newest rule of each tenant, from any witness | A node that slept through one rebuild revives, in the next, a deletion that nobody else heard of |
| | **The newest table, whole, at a new version** | Only outside the fault model |
| The grace | A countdown in each rule, as for hidden days | 12,000 records are rewritten every 10 s |
| | **One count of confirmed time in the head; a rule notes where it stood** | A rebuild starts every grace again |
| Usage | Counters on the write path | Each of 400 routers sees every series, so they cannot be added up; and writes pay all day for one look |
| | **Read the recent rows and the footers when asked** | The first call reads every footer |

## Figures

Six nodes and three control processes on a busy shared machine, with 12,000 tenants of 10 series each.

| | |
|---|---|
| `stemma tenants` | 0.8 to 1.1 s |
| Giving all 12,000 a retention, in one command | 0.74 s |
| One more change, with those rules in place | 0.29 s |
| An idle node's CPU without rules, and with them | 4.1 to 4.6 ms/s, and 5.3 ms/s in one run, on a machine too noisy to tell them apart. From 15 to 45 s after a purge it was 11. Control's did not rise |
| A heartbeat | Two more integers, and none in a cluster without rules |
| From `--now` until no part or log has the name, on three nodes under load | 1.8 s |

## What went wrong

- The first draft let a delayed or repeated request overturn a later one: a `--now` could land after its operator had given up and
  undone the deletion. A change now names the version that it was rehearsed on.
- "Two members have it" did not survive a move, since the joiner's request for its seat can be older than the change. Control now skips that request.
- Seed 40 of the storms kept purged rows for over 20 minutes. They were in heads, which wait three times as long after an outage.
  A head with a deleted tenant's rows is now flushed at once.
- Seed 696 got a partial answer whose gap left out the times that a stale rule hid. Without a quorum nothing confirms the rule, so such a gap
  now covers all the times asked for.
- A form holds at most 10,000 parameters in Go, which only the run with 12,000 tenants showed.
- We first wrote that backups lose the rows as they expire. A later backup reuses older files, so they do not.

## Left undone

A tenant cannot be kept for longer than the cluster's retention: the purge line drops whole days, so it would have to follow the longest.
Each change makes every node store the whole table again, about 50 bytes for each rule.
