# Every replica compacts

## Problem

Three replicas merge the same rows, and merges are about a fifth of all CPU in the ingest benchmark. Claims would let one replica
merge while the others copy its output, as they do in a repair.

## Options

The prototype is commit `04daf5d`. Three real stores in one process get the same writes, and merge eight flushes of 50,000 series.
A follower takes the leader's offer, checks its chain and checksums, installs it, and drops the parts that it covers. Not built:
choosing the leader, taking over from it, and the network, whose cost is therefore left out.

`BenchmarkWhoCompacts`, three runs on a busy AMD EPYC machine, counting the process's CPU time:

| | CPU for three replicas, ns a row | Copied, bytes a row | A follower's parts, MB |
|---|---|---|---|
| **Each merges** | 118–126 | 0 | 17.1 |
| One merges, two adopt | 39–49 | 2.1 | 17.1 |
| **Each merges**, flushing at different moments | 116–139 | 0 | 18.0 |
| One merges, two adopt, flushing at different moments | 41–50 | 2.1 | 19.4–20.3 |

## Why each merges

Adoption wins on CPU: it saves two thirds of a merge, which would be about 13% of the whole. That would not reach the aim of
850,000 rows per CPU-second from 566,000, and it has a price:

- Every level of merging crosses zones twice more.
- Replicas flush at different moments, on purpose. A follower's part that straddles the end of the leader's merge stays beside the
  adopted one, and its rows are stored twice until a later merge covers it.
- Compaction would need a leader, and a rule for when it is slow or away. Today it needs no agreement.
- One bad merge would replace all three copies.

Worth another look where CPU is dear and traffic between zones is free.
