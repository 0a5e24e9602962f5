# One dead connection kept all of a node's alerts from Alertmanager

- **Found by** trying other systems' public bug reports on 0.7.1.
- **How it showed.** A firewall dropped the packets of the open connection to an HTTPS Alertmanager. A new alert arrived after 943 s, and a firing one expired there after 223 s.
- **Cause.** Go chose HTTP/2, where a timeout ends only the stream. Every later request took the same connection, until the kernel gave it up.
- **The same kind.** HTTP/1.1 has a milder form, which the report missed: each attempt takes another idle connection, and those are dead too. With eight of them, an alert used up its three attempts, and a read of S3 failed after 30 s. A renewal of keys failed after 5 s.
- **Fix.** Package `outbound` gives these clients keep-alive probes and `TCP_USER_TIMEOUT`, so the kernel ends every dead connection after 10 s, idle or not. They speak only HTTP/1.1. The client of the key services keeps no connection, since it calls about once an hour.
- **Operators' commands** speak only HTTP/1.1 too, and keep their own limit of a silent minute. The kernel's timeout would also end an upload that a node leaves unread until its turn.
- **Options that lost.** HTTP/2's pings do nothing for S3 or for a plain Alertmanager, and would be a second mechanism. HTTP/1.1 alone leaves the idle connections.
- **Cost.** A probe every 5 s on each idle connection. At first it also [ended uploads that S3 had queued](slow-s3-uploads-never-end.md).
- **Tests.** `TestAnAlertArrivesAfterEveryConnectionHasDied`, `TestS3IsReadAfterEveryConnectionHasDied`, `TestKeysAreRenewedAfterEveryConnectionHasDied` and `TestACallThatIsGivenUpTakesItsDeadConnectionWithIt`. A socket filter on the test's own server drops the packets, so they need no root.
