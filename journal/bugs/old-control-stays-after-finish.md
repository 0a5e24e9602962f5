# After the finish, a control process of 0.6.0 neither joins nor exits

**Open for 0.6.0.** No record is at risk, and `stemma status` names the process and the reason.

- **Found by** a review of the code, and reproduced on real processes.
- **How it shows.** On an empty or old directory, the process logs every 5 s that the others speak version 7, and waits.
- **Cause.** It takes a reply of a later version for a peer that is out of reach.
- **Fix.** From 0.7.1 on, a process that waits to join exits if all the others answer in a later version. That serves the next upgrade.
- **Considered.** Having the others make 0.6.0 exit. While it waits, only a reply with another identity than its disk's does that. An empty disk has none, and for an old one the message would send the operator to empty it.
- **Tests.** `TestAProcessExitsIfTheOthersHaveFinishedALaterUpgrade`. `TestKnownAControlProcessOfThePreviousReleaseExitsAfterTheFinish` is expected to fail.
