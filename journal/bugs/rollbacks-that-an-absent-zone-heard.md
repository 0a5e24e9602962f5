# Two rollbacks of which only an absent zone has heard (open)

- **Found by** a review of [suspended proof](../suspending-proof.md). The simulator shows it.
- **How it shows.** Two members that were rolled back prove each other, and answers lack a saved write with no warning, until a witness in the absent zone reaches control.
- **Test.** `TestKnownTwoRollbacksThatOnlyAnAbsentZoneHasHeardOfGiveNoShortAnswer`.

## Why no design can notice it

Both histories begin alike. Zone C is lost, and stand-ins take its seats. Then control stops, and so does every node but two members of a shard, A and B.

1. The power fails.
2. Zone C returns. A and B save a write, and a witness in C stores their counts. Their disks are put back to before that, and the power fails.

Then all but zone C start. Only A, B and C ran while the histories differed, and the disks of A and B are back. So every byte that can be read is the same, whatever a design has stored and wherever. It has three choices:

| Choice | Breaks |
|---|---|
| Refuse the write unless control, or a third node outside C, has stored something of it | Two of three replicas save a write, also while control is down. |
| Refuse queries until zone C returns | A power cut with intact disks needs no operator, also after the loss of a zone. |
| Answer | In the second history, the answer is short. |

The last takes two restores of old disks on top of three outages, so it stays. `TestRule9APowerCutWithoutAZoneNeedsNoOperatorThoughControlWentFirst` is the first history, told by the same function as the second.

A simpler scene does not show it. If the absent zone still has the shard's third seat, the two rebooted members wait for that partner, and refuse.
