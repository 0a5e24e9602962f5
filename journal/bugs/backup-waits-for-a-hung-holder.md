# A backup waited for a holder whose reads hung, or behind a load balancer

- **Found by** a review of the code.
- **How it showed.** Each read waited two minutes for such a holder. A step that a load balancer gave to a frozen node waited five.
- **Cause.** The holder answers pings, and is not found unwell. Other nodes answer the step's probes.
- **Fix.** After 15 s a read tries the other holders, and for five minutes asks that one last. A step that is not known to go straight to a node is sent again after 45 s, and that time doubles.
- **Cost.** A read or a step that really takes so long is begun again, which at most triples its time.
- **Not a bug.** The way round a frozen node uses `--url`, which a certificate need not name. With `--ca`, commands check the name that every process's certificate has.
- **Tests.** `TestABackupGoesOnBesideAHolderWhoseReadsHang` and `TestAStepIsSentAgainThroughALoadBalancer`.
