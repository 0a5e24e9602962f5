# A node that did not hear control never learnt its peers' new addresses

- **Found by** an independent test of the core.
- **How it showed.** Two nodes restarted at new addresses while a third was cut off from control. It stayed ready, and refused 7 of 30 exports.
- **Cause.** Peers [passed on records](stale-routes-while-control-is-down.md), and the addresses only of nodes that were wholly unknown.
- **Fix.** The same reply now has every node's entry that is newer than the asker's last from control.
- **Cost.** Those entries' bytes, while control does not answer.
- **Test.** `TestPeersTellOfNewAddressesWhileControlDoesNotAnswer`.
