# Behind the shipped nginx, an import to a frozen node waited for ever

- **Found by** an independent test of the fix for [slowed imports](nginx-slowed-import.md).
- **How it shows.** Every third import hung until its sender gave up, for as long as one node of three was frozen.
- **Cause.** A frozen node's kernel accepts connections, and imports have timeouts of a week.
- **Fix.** nginx first asks the nodes in turn for `/-/serving`, and sends the import to the one that answers. A node that freezes later is ended by its supervisor, and nginx then answers 502. The chart's liveness probe did that, but the systemd unit had nothing of the kind. A node now asks systemd to restart it after a minute of silence. It asks itself, in place of a `WatchdogSec` in the unit, which would kill a node of 0.7.0 every minute after a rollback.
- **Cost.** One more call and a new connection for each import, and 10 s if it meets a frozen node. Under systemd, a node that is paused for a minute is restarted.
- **Test.** `TestBehindNginxAnImportPassesOverAFrozenNode` and `TestBehindNginxAnImportEndsWhenItsNodeFreezes`. The second stands in for systemd by its documented protocol; no real systemd has been tried.
- **Not chosen.** Any timeout in nginx. The kernel of a frozen process answers keepalives, so nginx gets the same packets as from an import that a rate holds up, and would [cut that off](nginx-slowed-import.md). A slowed node cannot show life: nginx 1.22 takes any reply, a 102 too, for the last, and the sockets' buffers hold hours of rows at a low rate.
