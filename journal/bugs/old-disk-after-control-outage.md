# An old disk from before an outage of control, beside a lost one

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers with 10 of 60 saved rows, and a status of `converged`.
- **Cause:** the only witness of a disk's age was control's count of its commits, which stops while control is away. The other witness, the peer that saved the same writes, was empty, and its silence passed for agreement.
- **Fix:** rule 14. An unproven member that needs a peer which has lost data gets a mark of its own, which is a doubt. `stemma holes dismiss` ends it on an operator's word.
- **Cost:** a power cut that destroys one disk leaves the same bytes, and so raises that doubt too. See [the decision](../silence-and-length.md).
- **Test:** `TestRule14AnOldDiskBesideALostOneIsADoubt`, and `TestRule14AnOperatorEndsTheDoubtOfAPowerCutThatKilledOneDisk`.
- **Found on the way:** with the wider fault model, the model showed that a member which is marked already could lose writes that it had since saved with a displaced peer's old machine. Its unsealed start now renews the doubt: `TestAMarkedMemberThatRestartsBesideADisplacedOneRenewsTheDoubt`.
