# Nodes that came back at each other's addresses stayed cut off

- **Found by:** an independent test of the operator's tools.
- **Showed as:** every shard refusing writes and queries for good, while all probes passed.
- **Cause:** a name is looked up once for each connection. The wrong node's refusals kept that connection sound and busy, and counted as the right node's signs of life.
- **Fix:** the caller compares the reply's sender with whom it called. Another node or cluster counts as a failure, and has the address dialled again. A node that reaches none of its peers fails `/-/ready`.
- **Cost:** up to one new connection a second for each lane to a wrong process. The last node of a cluster that is otherwise down is not ready.
- **Test:** `TestNodesAtEachOthersAddressesAreUnreadyAndHealOnceTheNamesAreRight`, `TestAStrangersAnswerIsNoSignOfLifeAndHasTheNameLookedUpAgain`, `TestARedialConnectsAgainAndBreaksNoCall`.

Closing the connection at once was not chosen. A live node may have a dead one's address, and every call to the dead one would break the calls to the live one. So the old connection serves until the new one stands, and finishes its calls.
