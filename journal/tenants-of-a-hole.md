# Whose rows a hole has

## The problem

A hole in `svc-5121` refused the queries of `svc-20830`, and once it was accepted showed that tenant the operator's reason. The two
share their hash, so it looked like a matter of collisions. That guess was wrong: a write's extent spans all the keys of its shard,
and so does a part's. A lost part refused every tenant of the shard for its times, and the collision only made sure of a shared shard.

A write may be left out of a tenant's query only on evidence that it had no row of that tenant. The part's footer says so, but it is
lost with the file.

## Options

None but the last was built.

| Option | |
|---|---|
| Give each write only the keys that it has | Extents stay small because writes share their keys. It also does nothing for two tenants with one hash. |
| Use the day's list of tenants, which the index has | It costs nothing, but excuses only tenants with no row on that day. A live tenant is on the list after its next flush. |
| Copy that list, or the footer's, when the damage is found | A missing file has no footer, and the day's list includes those who are only in other parts. |
| A Bloom filter of 64 bits for each part | At 30 tenants, over 40% of the others seem to be in it. |
| Two bytes of a second hash for each tenant of each part | Chosen. With 280 tenants in a part, that is 560 bytes, and 0.4% of the others seem to be in it. |

The filter is in the part's index entry, and passes to the record of its loss. A node that is polled adds the lost extents whose
filter lacks the tenant, and the query need not cover them. One node's word is enough, proven or not: which rows a write has never
changes. A false match refuses a query, and never shortens one.

## What stays

With no evidence, every tenant of the shard is still refused: for writes that no surviving node ever had in a part, for parts listed
before filters existed, and for a doubt. The evidence is on the nodes that lost the part, so it also ends when they are all replaced.
Putting the filter in the accepted loss would keep it, at the price of a larger shard record in every message.
