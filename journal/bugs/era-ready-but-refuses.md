# A node that missed control's new address stayed ready, and refused requests

**Found by** an independent test of the fix of [two-controls-two-quorums](two-controls-two-quorums.md).

**How it showed.** A control machine was replaced while one node could not reach control. Once that node had stand-ins, a third of the requests through it got a 503, for as long as the cut lasted.

**Cause.** It refused every record of the new era that involved it, and so could not even route by them.

**Fix.** It refuses only those that seat it. While control does not answer, it also takes up a later era from its peers. That word is not stored, and confirms no record. The model has both.

**Test.** `TestANodeThatIsCutOffWhileControlMovesGoesOnServing`.
