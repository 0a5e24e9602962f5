# A restore that is resumed through 0.7.0 leaves its marks

**Found by** an independent test of the operator's tools, in three runs of three. It is new in 0.7.1.

**How it showed.** A restore into a rolled-back site was killed, and resumed through a node of 0.7.0. It exited 0, but exports stayed partial, rule groups got a 503 and backups exited 1. Restoring again on 0.7.1 clears that.

**Cause.** `markOwn` returns early if the node's survey lists no losses.

**Open.** No fix was tried, and it has no test.
