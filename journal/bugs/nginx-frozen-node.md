# Behind the shipped nginx, one frozen node stalled every sender

- **Found by** an independent test of clients.
- **How it showed.** Every third write hung until its sender gave up at 30 s, so that about 35 were saved in 70 s.
- **Cause.** A frozen node's kernel accepts connections. Writes shared the queries' timeout of 150 s, so nginx never counted a failure.
- **Fix.** Writes have a timeout of 25 s, just above a node's own, and then go to another node.
- **Cost.** A write that reaches the frozen node still waits 25 s. A shorter timeout would let one unavailable shard take healthy nodes from all tenants.
- **Test.** `TestBehindNginxAFrozenNodeIsPassedOver`.
- **Tried first.** `least_conn` kept most writes from the frozen node, but [did worse harm](nginx-least-conn-black-hole.md).
