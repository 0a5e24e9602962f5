# After the finish, a control process of 0.6.0 neither joins nor exits

**It stays, and [the manual](../../docs/upgrading.md#going-back) says what to do.** No record is at risk, and `stemma status` names the process and the reason.

- **Found by** a review of the code, and reproduced on real processes.
- **How it shows.** On an empty or old directory, the process logs every 5 s that the others speak version 7, and waits.
- **Cause.** It takes a reply of a later version for a peer that is out of reach.
- **Fix.** From 0.7.1 on, a process that waits to join exits if all the others answer in a later version. That was meant to serve the next upgrade, and mostly does not: only the active process has heard the version, so the real 0.7.1 waits beside 0.8.0 too.
- **Tests.** `TestAProcessExitsIfTheOthersHaveFinishedALaterUpgrade`. `TestAnEmptyControlProcessOfThePreviousReleaseDoesNotJoinAfterTheFinish` runs the real build.

## Why the others cannot make 0.6.0 exit

The process waits in `Store.enter`, and serves no call that stops it. These are all the ways out of that loop:

| Way out | What the others would have to do |
|---|---|
| A peer has another identity than its disk | Lie. An empty disk has no identity, so that fails there. For an old one, the message would tell the operator to empty it, which leads back to the wait. |
| Founding etcd fails | Claim to be waiting with older disks. The founding would then succeed, as a rival. |
| etcd cannot listen | Nothing that they send affects its own address. |
| It is admitted | Let a release that cannot read the records vote on them. Any other failure to join is tried again. |

That leaves sending it something malformed in the hope of a panic, which would replace its true message with a stack trace.
