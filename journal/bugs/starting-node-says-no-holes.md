# A node that had not registered said that no holes were open

**Found by** an independent test of the operator's tools.

**How it showed.** Its queries pointed to `stemma holes`, which printed "0 holes and 0 doubts are open".

**Cause.** It took a census of the nodes in a view that was still empty.

**Fix.** `holes` and `holes accept` fail unless the census covers every key. `ok-to-stop` says no, so that `--wait` goes on, and `drain` waits.

**Test.** `TestANodeThatHasNotRegisteredCannotTell`.
