# Seeing and stopping queries

An operator could not see a running query, and a lower `query_timeout` did not reach one that had begun.

| Question | Choice | What lost |
|---|---|---|
| Where is a query known? | On the node that its client called. A list asks every node. | Reporting to one node would add a call to every query, for a list that is seldom read. |
| How does a kill reach the replicas? | It cancels the query's context, as a client that leaves does. The id names the node. | Sending the id with every read is a second way to stop one. |
| How is a stalled export killed? | Its connection's deadline passes, and the connection is then dropped. | Setting the deadline from the kill's own task could hit the connection's next request. |
| How are two texts compared for a block? | By their tokens. | Parsing both would also match another order of matchers, but a parse must be paid for, and the block comes before that. |

A tenant's list costs a call to each node, so a node makes two at a time, and one for each tenant.

A query that is spread thinly over many nodes can miss each node's first hundred, and so the top list. The reply then says that nodes left some out.

Each query pays two locks of one mutex, a context and a second hash of its token. That was not measured.
