# A node that came back empty and was then evicted left rows on two copies for three hours

**Found by** an independent test of a cluster under strain.

**How it showed.** Stand-ins took its seats and copied nothing.

**Cause.** A stand-in leaves older rows to the node that it awaits, and control did not remember that this one had none.

**Fix.** Heartbeats say whether a node is refilling. If such a node is evicted or goes quiet, its stand-ins keep the seats and its shelves go to others.

**Cost.** A refilling node that is away for longer than `--stand-in-after` loses its place, however much it had fetched.

**Limit.** Control does not store this. If it restarts while the node is down, the usual wait applies.

**Test.** `TestNobodyWaitsForANodeThatWentAwayEmpty`.
