# A tenant's usage could be counted short

- **Found by** a trial on real processes.
- **How it showed.** `stemma tenants --sort series` gave 40 of a tenant's 60 series, with no warning, just after parts were found damaged. A member with a full disk did the same. Queries and the cardinality calls were whole.
- **Cause.** One member of each shard counted the rows that it held. Nothing asked whether it lacked any, or whether there was a hole. `/metrics/tenants` uses the same count.
- **Fix.** The member first polls its partners, as a backup does, and waits up to 250 ms for writes in flight. It refuses if it lacks a write that may have recent rows, or if a doubt or an accepted loss reaches into the last 20 minutes.
  The next member then counts. If all refuse, one counts what it has, and the list has a warning.
- **Cost.** One poll for each shard that is counted. A member refuses all its shards together, so three members that each lag on another shard give a needless warning. Beside a node of 0.6.0, [more was needed](usage-short-beside-an-old-node.md).
- **Tests.** `TestUsageIsCountedByAMemberThatHasEveryRow`, with a planted bug, and `TestUsageWarnsWhileItsRowsAreLost`.
