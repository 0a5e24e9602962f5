# `ok-to-stop` counted the parts of a node that was still checking them

**Found by** an independent test of the operator's tools.

**How it showed.** A node started with 98 damaged parts, saw some in its sample, and was not ready. Until its scrub reached the others, status had `three_copies` and
`ok-to-stop` said yes for the next node. The runbook's loop then lost rows.

**Cause.** The count of copies knew only of the damage that the scrub had recorded.

**Fix.** No copy of a node counts until its start has passed the sample, or finished the scrub that follows one which failed.

**Cost.** After any restart, status converges only once the sample has been read.

**Test.** `TestPartsThatAStartIsStillCheckingAreNoCopies`.
