# A doubt over one node's unnamed disks in two seats could not be dismissed

**Found by** a review of [one-node-in-two-seats](one-node-in-two-seats.md).

**How it showed.** A node lost two disks in a row in one seat, and a third later in another, each beside a peer that had restarted without a seal. No row was missing, but the doubt could
only be accepted, which marks answers partial. It was no endless wait.

**Cause.** After two losses in a row a seat forgot both disks, and with them whose they were.

**Fix.** It keeps the node if both were that node's. So does a start without a seal, or one whose count control has lost.

**Left.** A disk stays unnamed where its seat's mark may be for another node's loss: after a rebuild that did not hear the node, or after it took a forgotten one's seat. To dismiss that could hide a loss.

**Cost.** None.

**Test.** `TestADoubtOverOneNodesUnnamedDisksInTwoSeatsIsDismissible`.
