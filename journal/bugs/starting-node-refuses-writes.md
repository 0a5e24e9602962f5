# A node that had just started refused writes

**Found by** an independent record of clients, in a rolling restart by `ok-to-stop`.

**How it showed.** A write that reached a node between the opening of its port and its registration got a 503. Nothing was lost.

**Cause.** The router held such writes for the node's first 3 s, but the parser came before it. A node that has not registered knows no time, so every row might be too new.

**Fix.** The wait comes first, before the time, the horizon and the tenant's rule are read.

**Cost.** A node that cannot reach control refuses a write up to 3 s later, in its first 3 s only.

**Test.** `TestAWriteToAStartingNodeIsJudgedOnceItKnowsTheTime`.
