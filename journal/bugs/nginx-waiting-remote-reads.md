# One tenant's waiting remote reads took every node out of nginx

- **Found by** an independent test of clients.
- **How it shows.** After 150 s, other tenants' writes got a 502.
- **Cause.** A streamed read is silent while it waits for memory, and its timeout counted against its node.
- **Fix.** Remote reads take the route of [exports](nginx-queued-exports-outage.md).
- **Cost.** One probe and a new connection for each remote read.
- **Test.** `TestTheShippedNginxKeepsOnlyServingNodesInUse`.
