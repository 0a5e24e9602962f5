# An audit that never stops an operator

**Problem.** In a trial, a tenant was deleted with a second admin token. The only trace was one log line on one node, with neither the token nor the address. Loading and deleting rule groups left none.

Two needs pull against each other. No confirmed change may lack its entry. And the commands that matter most, such as `forget` and `holes accept`, are given just when rows cannot be saved.

## Where an entry is made

| Option | Outcome |
|---|---|
| In each handler | Rejected. The next route forgets it. |
| In control | Rejected. It sees neither limits nor rule groups, it does not know the token, and it may be rebuilt. |
| **In the front, where tokens are checked** | Chosen. Every call that is no GET and no write gets an entry, unless a short list says why not. A test walks the three routers' own indexes, and names each route that got none. |

Three things only the handler knows, and it says them through the context: the names of loaded groups, that a load changed nothing, and the arguments inside a binary step.

The front reads the form that the handler has parsed, and parses none of its own. The first design left out any call with `dry_run=true` in its URL. But `drain` ignores that parameter, and a body overrides the URL, so both would have been
changes with no entry. For the same reason the entry that is written before a deletion never has its selectors: `redact=true` may be in a body that nobody has read yet.

## When it is stored

| Option | Outcome |
|---|---|
| A row after the change | A crash in between leaves a change with no entry. It was not confirmed, but it is the one that someone will ask about. |
| A row before and a row after | An outage of rows then delays each command twice, and every dry run or refusal leaves a row for ever. |
| One file of all waiting entries | It needs a task that groups the rewrites, and each rewrite grows with the outage. |
| **A file before the change, and a row after it** | Chosen. The file is replaced if the row cannot be saved, and removed once it is. Saving twice is harmless, since a listing shows each id once. |

An operator's reply waits two seconds for the row. A node that remembered the last failure could answer at once, but then it would also confirm changes from one disk in the moments after an outage.
An entry that is no row by then is [held by control](bugs/audit-entry-on-one-disk.md). A tenant gets a 503 instead. The cost is that all tenants' changes of rules depend on one shard, the one that also has the limits. Their rules go on being evaluated.

A node may hear of `upgrade finish` after it has answered that very command. So before the finish, an entry waits in memory for ten seconds, and is saved if the version rises by then.

## What is left out, and why

Entries never expire, so nothing that a job repeats may make one.

- A tenant's refused calls and unchanged loads have no limit, while its real changes have one.
- A restore takes thousands of steps. One entry stands for ten minutes of them.
- `flush` promises that every row is in a part, and its own entry would be a row that is not. Like `compact` and `scrub`, it only does sooner what a node does anyway.

## Expiry, and release 0.7.1

That release reads the same `tokens.json` during a rolling upgrade, and after a step back.

| The date is in | Release 0.7.1 would |
|---|---|
| A new field | Take the token for ever, in silence. Its `credentials` command would also erase the date for all nodes. |
| A new version of the file, or a new kind of access | Refuse to start. |
| A second list of tokens | Refuse the token, but its command would delete the list. |
| **The field of the hash** | Refuse the token, and keep the date when it rewrites the file. Chosen. |

## Costs

Six nodes and the client shared two cores of a busy machine, so these are leads. Writes and queries pay for one comparison.

| 300 loads of one rule group, one at a time | p50, ms | p99, ms |
|---|---|---|
| Release 0.7.1 | 3.6, 3.9, 4.2 | 13, 37, 21 |
| With the audit | 7.4, 6.4, 6.5 | 36, 21, 44 |

Sixteen clients made 32,000 entries in 45 s. Listing the latest 100 of those took 0.3 s, and 10,000 took 0.3 to 0.5 s. A listing with no `--from` reads every entry, so a million would take about 10 s. That was not run.

## What went wrong

- With two of three nodes dead, the test on real processes found an entry listed as saved. The listing accepts a partial answer, and so had read the row from the log of the one node left. A node's own word that an entry is unsaved now wins.
- `verify` counted the entries among its rows, so its total no longer matched what clients had sent. It now compares them and does not count them.
- The test of a purge searched the disks for the tenant's name, which the audit keeps by design. It now searches every file for a label that only the tenant has, and for the name in all but the cluster's own records.
