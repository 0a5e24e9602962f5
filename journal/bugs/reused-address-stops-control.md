# Two control processes that swapped addresses stopped control

- **Found by:** an independent test of the operator's tools.
- **Showed as:** three processes that each waited for another to found etcd.
- **Cause:** all control processes have one name in messages, so one took its own answer for its peer's, and counted its disk twice.
- **Fix:** a process states its address when it says where it stands and what it runs. A mismatch counts as no answer, in a founding and in `upgrade finish`, and has the name dialled again. So does a forwarded call that reaches no leader, and a node's answer at an address of control. Any other connection to control is renewed after three minutes.
- **Cost:** one optional field. A process of 0.7.0 states no address, and is believed.
- **Test:** `TestOneDiskDoesNotCountForTheNamesThatLeadToIt`, `TestNoControlProcessAnswersForTwo`, `TestAFollowerStopsForwardingToTheWrongProcess`.
